# core-113: A model update dropped the unarchived movements of a removed switch

- **Found by:** The model-run test of the fixes of the core.
- **Symptom:** The journal had 187 of 260 movements of a chattering contact.
- **Cause:** They waited in the history of the point, which the update removed.
- **Fix:** The update archives them.
- **Cost:** Only at format level 4.
- **Test:** `MovementTest.archivesTheOmittedMovementsOfASwitchThatAModelUpdateRemoves` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
