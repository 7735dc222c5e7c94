# operations-41: A restored order reclosed a breaker that had tripped since the backup

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** The order had run after the backup, and ran again.
- **Cause:** The breaker was open at both times, so it still counted as switched off.
- **Fix:** A restore withdraws each listed open breaker that an active order has yet to close.
- **Cost:** Each needs a release.  
- **Test:** `SwitchReleaseTest.needsAReleaseAfterARestoreForABreakerThatAStoredOrderMayHaveClosed` failed without the fix, and passes with
  it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
