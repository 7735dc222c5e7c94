# api-43: A run ignored --request-id

- **Found by:** The model-run test of the field.
- **Symptom:** `schedule run` switched again when it was repeated with the same key.
- **Cause:** Each step had a random key, because the counter of a command's keys shifts when a repetition starts at another step.
- **Fix:** The keys of a step and of its override derive from the option and the step's number, also in `orders run`. `schedule run` stops
  at a step that an earlier run sent, since that step may have been undone. It tells this from its own retry by the decision's version.
- **Cost:** A repeated schedule exits with 1, even if the first run completed. A refused step needs a new key to be tried again.
- **Test:** `ClientCommandsTest.sendsNoStepOfAScheduleTwiceUnderOneRequestId` failed without the fix, and passes with it.
- **Rerun:** The script and its control held on a real cluster, in one run each.
