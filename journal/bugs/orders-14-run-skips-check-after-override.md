# `orders run` dispatched a step although a later one had been tagged

- **Found by:** The model-run test of orders and plans.
- **Symptom:** `orders run` dispatched a step although a later one had been tagged.
- **Cause:** It did not check again after waiting.
- **Fix:** `orders run` checks the remaining steps again after the wait for an override.
- **Cost:** One request for each override.
- **Test:** `ClientCommandsTest.checksAnOrderAgainAfterTheWaitForAnOverride` passes with the fix; it was not run without it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
