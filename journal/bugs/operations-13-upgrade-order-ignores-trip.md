# An order continued after a trip during the upgrade from 2.0.0

- **Found by:** The model-run test of the operators' tools.
- **Symptom:** An order continued after a trip during the upgrade from 2.0.0.
- **Cause:** The migration did not compare completed steps with later movements.
- **Fix:** The upgrade from 2.0.0 stops an order whose completed step was undone.
- **Cost:** Needs format level 4.
- **Test:** `OrderCircuitTest.stopsAtTheUpgradeIfACompletedStepHasTripped` failed without the fix, and passes with it.
- **Rerun:** The script was not rerun.
