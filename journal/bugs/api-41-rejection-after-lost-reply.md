# api-41: The CLI reported a rejected credential for a command that had run

- **Found by:** The model-run test of the clients.
- **Symptom:** The reply was lost, the JWT expired, and the retry got 401.
- **Cause:** The last reply was taken for the outcome of all attempts.
- **Fix:** After 401 or 403, a write waits for its attempts in flight, and fails with 503 unless each was answered.
- **Cost:** With a bad token and a paused replica, a write can take until its timeout.
- **Test:** `ClientFailoverTest.reportsAnUnknownOutcomeIfTheCredentialEndsAfterALostReply` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
