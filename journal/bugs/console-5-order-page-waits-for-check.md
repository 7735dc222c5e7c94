# console-5: An order page stayed outdated for a minute

- **Found by:** The model-run test of the console.
- **Symptom:** With its replica paused during `/check`, a cancelled order showed as IN PROGRESS and SAFE under a fresh header for 56 s.
- **Cause:** The check's timeout of 60 s blocked the poller, while the event stream had moved to another replica.
- **Fix:** Checks, plans and remedies move to the next replica with the stream. After 3 s without the check, the page hides its verdicts and
  says so.
- **Cost:** A plan is computed again if its replica's stream fails.
- **Test:** `OutdatedOrderCases.marksAnOverdueCheckAndRepeatsItOnAnotherReplica` failed without the fix, and passes with it.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
