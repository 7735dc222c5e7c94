# An isolation reclosed another line's ring breaker

- **Found by:** The model-run test of orders and plans.
- **Symptom:** An isolation reclosed another line's ring breaker.
- **Cause:** Only some planners examined trips.
- **Fix:** No plan closes an unreleased trip or energizes its circuit.
- **Cost:** `plan restore` and `plan clear` of tripped equipment need a release.
- **Test:** `PlanRestrictionTest.leavesARingOpenBesideATrippedLine` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
