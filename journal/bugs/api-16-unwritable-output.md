# api-16: The CLI exited with 0 when it could not write

- **Found by:** The model-run test of the API.
- **Symptom:** `token create > /dev/full` lost the token.
- **Cause:** `PrintWriter` and `PrintStream` swallow errors.
- **Fix:** `printResult` checks both.
- **Cost:** A closed pipe gives exit code 2.
- **Test:** `ClientCommandsTest.failsIfItCannotWriteItsOutput` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
