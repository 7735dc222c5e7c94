# An order continued after its close tripped an upstream breaker

- **Found by:** It was a documented limit of 3.1.0.
- **Symptom:** An order continued after its close tripped an upstream breaker.
- **Cause:** Orders followed only their own devices.
- **Fix:** An order in progress stops when a trip disconnects a switch that it has closed or is closing.
- **Cost:** Needs format level 4. A graph search for each trip while orders run, not measured. A completed order is not stopped.
  The orders that waited for it start, but like all orders may not energize the tripped circuit without a release.
- **Test:** `OrderCircuitTest.stopsAfterACloseThatTripsAnUpstreamBreaker` failed without the fix, and passes with it.
- **Rerun:** The bug has no script.
