# console-9: A command with an unknown outcome left no notice

- **Found by:** The model-run test of the console.
- **Symptom:** The warning named no device and ended after 10 s; after a reload there was none.
- **Cause:** It was the generic error of a button.
- **Fix:** A command is recorded in the tab's storage before it is sent. Without a reply, it stays as an UNKNOWN notice until it is
  dismissed or repeated.
- **Cost:** None.
- **Test:** `RequestOutcomeCases.keepsANoticeOfACommandWithoutAReplyUntilItIsDismissed` and
  `RequestOutcomeCases.notifiesOfACommandThatAReloadInterrupted` failed without the fix, and pass with it.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
