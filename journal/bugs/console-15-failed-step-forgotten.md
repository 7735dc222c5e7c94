# console-15: A failed step looked untried after a reload

- **Found by:** The model-run test of the console.
- **Symptom:** The order showed SAFE and PERMITTED for a stuck disconnector.
- **Cause:** Only the page's own flow knew the failed permit.
- **Fix:** The page loads the permit that the next step records, and shows it if it ended without completing.
- **Cost:** None.
- **Test:** `OutdatedOrderCases.showsAFailedStepAfterAReload` failed without the fix, and passes with it.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
