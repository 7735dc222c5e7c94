# console-60: Resume was accepted after a later upstream trip

- **Found by:** The model-run test of the fixes of imports and orders.
- **Symptom:** The order continued at a dark station.
- **Cause:** A step kept only its first unresolved cause.
- **Fix:** An upstream trip with another text replaces it.
- **Cost:** The journal alone keeps the first cause.
- **Test:** `OrderCircuitTest.replacesTheCauseOfAStopByALaterUpstreamTrip` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
