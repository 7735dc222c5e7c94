# proxy-11: No `WRONG_DEVICE_MOVED` after a command had failed

- **Found by:** The model-run test of the proxy.
- **Symptom:** A miswired output moved a disconnector for 14 s, and the breaker's command failed after 11.
- **Cause:** A FAILED command was no longer watched.
- **Fix:** It stays watched if it failed only after its switch's operating time. An earlier failure means that nothing started, and watching
  those would lock switches at unrelated trips.
- **Cost:** Format level 4.
- **Test:** `CommissioningTest.suspectsAnArrivalAfterTheFailureOnlyOfACommandThatMayHaveStarted` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
