# console-8: A late refusal was not shown

- **Found by:** The model-run test of the console.
- **Symptom:** **Open now** was refused after the operator had selected another switch, without a notice.
- **Cause:** Only the panel showed refusals.
- **Fix:** A refusal becomes a notice if its command is no longer in view.
- **Cost:** None.
- **Test:** `RequestOutcomeCases.notifiesOfARefusalThatArrivesAfterAnotherSelection` failed without the fix, and passes with it.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
