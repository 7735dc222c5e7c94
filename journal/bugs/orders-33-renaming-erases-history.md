# orders-33: Renaming a line erased its breakers' history

- **Found by:** The model-run test of model updates.
- **Symptom:** A supply plan closed a switched-off breaker without a release.
- **Cause:** The fix of orders-16 dropped the history of every point that may have moved. Version 3.1.0 kept it.
- **Fix:** Such a point keeps its history, and loses only its release.
- **Cost:** None.
- **Test:** `MovedEquipmentTest.keepsTheHistoryOfASwitchWhoseLineIsRenamed` failed without the fix, and passes with it.
- **Rerun:** The case held on a real cluster. Its control was not run again.
