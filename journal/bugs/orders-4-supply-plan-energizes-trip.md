# A supply plan energized a tripped line

- **Found by:** The model-run test of orders and plans.
- **Symptom:** A supply plan energized a tripped line.
- **Cause:** `Blockers` ignored a trip with an unknown reading or an open disconnector.
- **Fix:** A supply plan keeps a tripped circuit dead whatever its bay reports.
- **Cost:** Such a circuit needs a release.
- **Test:** `PlanRestrictionTest.separatesATrippedLineWhateverItsBayReports` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
