# console-18: Unknown loads were listed as dark

- **Found by:** The model-run test of the console.
- **Symptom:** "What stays dark" counted supplied loads behind silent stations.
- **Cause:** The page showed all `unsupplied` groups in one table.
- **Fix:** Groups with the cause `UNKNOWN_READING` have their own table and figure.
- **Cost:** None.
- **Test:** `OutdatedOrderCases.listsUnknownLoadsApartFromDarkOnes` failed without the fix, and passes with it.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
