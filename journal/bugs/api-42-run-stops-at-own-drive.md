# api-42: A run stopped at the drive of its own completed step

- **Found by:** The model-run test of the field.
- **Symptom:** With `single` disconnector points, `orders run`, `schedule run` and the console stopped at the earthing switch, which was
  refused because of a permit that the run had shown as COMPLETED.
- **Cause:** Such a command stays pending for its operating time. Only `orders run` waited, and only for the last step's permit.
- **Fix:** All three preview the next step, and wait up to 40 s while a reason's conflict is any COMPLETED permit. Orders are checked again
  after the wait.
- **Cost:** `schedule run` sends one preview for each step. The test takes 2 min, because each of its runs waits for the operating time.
- **Test:** The three tests of `SinglePointStepsTest` failed without the fix, and pass with it.
- **Rerun:** The script held on a real cluster with `orders run` and with `schedule run`, and so did its control, in one run each.
