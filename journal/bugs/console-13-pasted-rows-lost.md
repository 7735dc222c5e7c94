# console-13: Pasted rows were lost

- **Found by:** The model-run test of the console.
- **Symptom:** After a typo, **Paste rows** opened empty.
- **Cause:** The dialog did not read the rows from the page's URL.
- **Fix:** It does.
- **Cost:** None.
- **Test:** `RequestOutcomeCases.offersPastedRowsForCorrection` failed without the fix, and passes with it.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
