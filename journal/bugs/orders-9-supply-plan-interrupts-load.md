# A supply plan interrupted a load without naming it

- **Found by:** The model-run test of orders and plans.
- **Symptom:** A supply plan interrupted a load without naming it.
- **Cause:** Only the final state was examined.
- **Fix:** Plans name the loads whose uncertain supply they may interrupt temporarily.
- **Cost:** As orders-8.
- **Test:** `PlanRestrictionTest.namesALoadWhoseUncertainSupplyIsInterrupted` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
