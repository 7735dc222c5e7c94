# console-22: The review hid that a suspension would be shortened

- **Found by:** The model-run test of the console.
- **Symptom:** With 119 min left, a proposal of 1 min showed "Differences: none".
- **Cause:** Both sides read "out of service".
- **Fix:** Both sides state their duration.
- **Cost:** None.
- **Test:** `AdministrationTest.reviewsASuspensionThatShortensTheCurrentOne` failed without the fix, and passes with it.
- **Rerun:** The find has no script. The test repeats it on the state machine, without a browser.
