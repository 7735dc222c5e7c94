# operations-3: A model update at format level 1 broke the upgrade

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** All stations turned unknown, and the archives diverged.
- **Cause:** Level 1 never migrated the table of point histories, which kept the indices of the old model.
- **Fix:** An activation at level 1 creates it anew, as loading a snapshot does.
- **Cost:** None. Archives that have already diverged are not repaired.
- **Test:** `UpgradeEntryTest.recordsTripsOfAModelThatWasActivatedAtLevel1` failed without the fix, and passes with it.
- **Rerun:** The script waits for format level 3, so its set-up failed. With that number changed to 4, both cases and their controls held.
