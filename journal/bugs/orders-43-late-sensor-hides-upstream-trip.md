# orders-43: A late sensor hid an upstream trip from an order

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** An order continued in a dark station.
- **Cause:** The sensor still read live when the trip arrived, and an unknown switch could explain it.
- **Fix:** No sensor counts in the components at the terminals of the tripped breaker.
- **Cost:** Where such a component has no certain source, a trip stops its orders even if it stays supplied.
- **Test:** `OrderCircuitTest.stopsAtAnUpstreamTripAlthoughASensorStillReadsLiveBesideAnUnknownSwitch` failed without the fix, and passes
  with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
