# operations-60: A restored order reclosed a normally open breaker

- **Found by:** The model-run test of the fixes of orders and alarms.
- **Symptom:** As in operations-41.
- **Cause:** Its fix covered only listed switches.
- **Fix:** It covers each open breaker that an order has yet to close.
- **Cost:** Each needs a release.
- **Test:** `SwitchReleaseTest.needsAReleaseAfterARestoreForANormallyOpenBreakerThatAStoredOrderMayHaveClosed` failed without the fix, and
  passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
