# api-8: Most logged commands could not be repeated safely

- **Found by:** The model-run test of the API.
- **Symptom:** After a lost reply, a repetition made a second tag or order, and a token share was never printed.
- **Cause:** The client generated keys that its caller never learned.
- **Fix:** `Session.withRequestIds` supplies the keys, and every client command has `--request-id`. A generated secret is printed on exit
  code 75. A step of a run keeps a key of its own, which is printed, because a repeated run starts elsewhere.
- **Cost:** None.
- **Test:** `ClientCommandsTest.repeatsAnyLoggedCommandUnderItsKey` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
