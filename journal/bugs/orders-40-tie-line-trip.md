# orders-40: An order closed onto a tripped and withdrawn tie line

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** The line read dead, and its other breaker was withdrawn.
- **Cause:** The source of the neighbor counted as its supply.
- **Fix:** A source that no breaker separates from the close counts only with a live sensor.
- **Cost:** Without a sensor, both breakers of such a line need their release.
- **Test:** `OrderCircuitTest.refusesToCloseOntoATieLineWithATripUnlessItReadsLive` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
