# console-7: The link of a step selected the opposite action

- **Found by:** The model-run test of the console.
- **Symptom:** "OPEN X" selected CLOSE once X was open.
- **Cause:** The link lacked `action`, so the panel reversed the present position.
- **Fix:** The links of steps in remedies, plans and orders name their action, and so does the permit's line.
- **Cost:** None.
- **Test:** `RequestOutcomeCases.selectsTheActionOfAStepWhoseDeviceIsAlreadyInPosition` failed without the fix, and passes with it.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
