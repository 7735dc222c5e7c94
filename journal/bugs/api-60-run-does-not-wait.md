# api-60: A run did not wait for the drive of a preceding order

- **Found by:** The model-run test of the fixes of the CLI.
- **Symptom:** Its first check refused a step beside a `single` point.
- **Cause:** Only the steps waited, and not the check before them.
- **Fix:** That check waits too.
- **Cost:** One more check for each run.
- **Test:** `SinglePointStepsTest.waitsForTheDrivesOfEarlierCommandsBeforeTheFirstStep` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
