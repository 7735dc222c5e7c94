# Renaming a switch lifted its WRONG_DEVICE_MOVED lock

- **Found by:** A model's reading of the code, confirmed on a real cluster.
- **Symptom:** A model that renamed a suspected switch was activated, and the new id had no `ADDRESS_UNVERIFIED`.
- **Cause:** Suspicions are stored by id, and the validation of a model ignored them.
- **Fix:** As for an unreleased trip, a model is rejected if it removes or moves a suspected switch, except with its whole station.
- **Cost:** Two operators must verify the switch first, which needs its row in the point list.
- **Test:** `CommissioningTest.rejectsAModelThatRenamesASuspectedSwitchUntilItIsVerified` failed without the fix, and passes with it.
- **Rerun:** The model was rejected with status 409, and the switch stayed locked, in one run.
