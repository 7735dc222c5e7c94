# orders-47: An isolation did not name the loads of a silent station that it blacked out

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** The plan named only the station between.
- **Cause:** The search for uncertain supplies began only at uncertain terminals.
- **Fix:** It also passes the area that certainly loses its supply.
- **Cost:** One more search for each opening of a plan while readings are unknown, not measured.
- **Test:** `PlanRestrictionTest.namesAnUncertainLoadBeyondTheAreaThatCertainlyLosesItsSupply` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
