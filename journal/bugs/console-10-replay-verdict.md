# console-10: The replay contradicted a decision

- **Found by:** The model-run test of the console.
- **Symptom:** A DISPATCHED decision opened as "Would have been REFUSED".
- **Cause:** The link had no action, and a what-if knows neither the override nor the permit of a dispatch.
- **Fix:** The link names the decision, and the panel shows its recorded verdict at its version.
- **Cost:** None.
- **Test:** `RequestOutcomeCases.showsTheRecordedVerdictOfADecisionInTheReplay` failed without the fix, and passes with it.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
