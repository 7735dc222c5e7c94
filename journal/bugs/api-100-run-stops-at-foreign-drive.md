# api-100, console-101: A run stopped at the drive of another operator

- **Found by:** The model-run test of the clients and connectors.
- **Symptom:** `orders run` failed if such a command completed after its first check, and the console never waited for one.
- **Cause:** The fix of api-60 waited only before the first check, and only in the CLI.
- **Fix:** Both wait whenever the check of the remaining steps has a conflict with a DISPATCHED or COMPLETED command. Waiting
  for the latter alone failed the rerun, whose check met the command before it completed.
- **Cost:** A run that such a command refuses ends up to 40 s later.
- **Test:** `SinglePointStepsTest.waitsForADispatchedCommandOfAnotherOperator`,
  `waitsForADriveThatAnotherOperatorStartsDuringTheRun` and `waitsInTheConsoleForTheDriveOfAnotherOperator`
  failed without the fix, and pass with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
