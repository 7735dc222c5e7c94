# api-7: Events were delivered twice after a failover

- **Found by:** The model-run test of the API.
- **Symptom:** A slow listener got 130 of 156 decisions twice.
- **Cause:** The broken stream kept writing its buffered chunks while the next one started.
- **Fix:** `BodyCopier` drops chunks after a failure, and reports it only once the write in progress has ended.
- **Cost:** None.
- **Test:** `ClientFailoverTest.resumesEventsOnlyAfterASlowListenerHasReturned` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
