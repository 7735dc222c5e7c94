# api-17: Calls that are not hedged had no timeout

- **Found by:** The model-run test of the API.
- **Symptom:** `orders cancel --timeout-ms 3000` still waited after 35 s.
- **Cause:** `PendingCall` checked no timeout while such an attempt was in flight.
- **Fix:** Cancellations are hedged. Long-running calls get 2 minutes beyond the timeout, because the default of 10 s would end a whole-grid
  plan that the server still works on.
- **Cost:** None.
- **Test:** `ClientFailoverTest.appliesTheTimeoutToCancellations` failed without the fix, and passes with it. No test waits for the longer
  limits.
- **Rerun:** The case and its control held on a real cluster, in one run each.
