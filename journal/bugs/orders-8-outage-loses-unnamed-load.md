# An isolation cut a load without naming it

- **Found by:** The model-run test of orders and plans.
- **Symptom:** An isolation cut a load without naming it.
- **Cause:** A live sensor behind unknown switches counted as a certain supply.
- **Fix:** Plans and order checks name each live load whose uncertain supply a step may cut.
- **Cost:** A replay of the steps while readings are unknown, not measured. The ranking of plans still counts only certain losses.
- **Test:** `PlanRestrictionTest.namesALiveLoadWhoseOtherPathIsUncertain` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
