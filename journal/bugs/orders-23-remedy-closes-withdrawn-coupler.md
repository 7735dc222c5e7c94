# `plan clear` closed a withdrawn coupler

- **Found by:** The model-run test of the operators' tools.
- **Symptom:** `plan clear` closed a withdrawn coupler.
- **Cause:** The planners tested only for trips.
- **Fix:** No plan closes a switch whose release was withdrawn.
- **Cost:** Such a plan needs a release.
- **Test:** `PlanRestrictionTest.closesNoWithdrawnCouplerAsARemedy` failed without the fix, and passes with it.
- **Rerun:** The script was not rerun.
