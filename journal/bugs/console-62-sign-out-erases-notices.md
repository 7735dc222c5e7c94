# console-62: An expired JWT erased the notice of an unanswered command

- **Found by:** The model-run test of the fixes of the console.
- **Symptom:** After the next sign-in nothing mentioned the command.
- **Cause:** Every sign-out cleared the notices.
- **Fix:** A sign-out by the service keeps them in the page for the same user.
- **Cost:** Events during the sign-out, such as the failure of that permit, get no notice.
- **Test:** `OutdatedOrderCases.keepsTheNoticeOfAnUnansweredCommandThroughAnExpiredSignIn` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
