# core-9: A hold was missing at a new end of its line

- **Found by:** The model-run test of the core.
- **Symptom:** The new station showed no tag, and its operator could not join it.
- **Cause:** `Tag.stations` was fixed at creation.
- **Fix:** Each activation, and the upgrade, appends the new stations. The journal records that as EXTENDED.
- **Cost:** Format level 4.
- **Test:** `MovedEquipmentTest.extendsAHoldToANewEndOfItsLine` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
