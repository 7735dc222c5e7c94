# console-1: A repeated click opened a breaker twice

- **Found by:** The model-run test of the console.
- **Symptom:** The reply to **Open now** was lost, another operator closed the breaker, and the repeated click opened it again, although the
  page had promised one effect.
- **Cause:** `CommandFlow` took a new idempotency key for every replayed opening, so that an old COMPLETED would not stand for a new click.
- **Fix:** A replayed request that reached the field is never replaced. The panel shows its result and time, and says that no new command
  was sent if the device has left the position since.
- **Cost:** One more click to open again after a lost reply.
- **Test:** `CommandCases.asksBeforeANewOpeningAfterOneWhoseReplyWasLost` failed without the fix, and passes with it. It replaces
  `sendsANewOpeningAfterOneWhoseReplyWasLost`, which required the bug.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
