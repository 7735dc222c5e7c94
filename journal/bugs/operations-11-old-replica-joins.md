# operations-11: A 3.1.0 replica led a cluster at format level 4

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** It permitted commands under the old rules.
- **Cause:** Nothing compared the cluster's level with the software's.
- **Fix:** Every snapshot and upgrade of level 4 has a field that 3.1.0 rejects. This release stops at a higher level.
- **Cost:** None.
- **Test:** Two cases of `UpgradeEntryTest` failed without the fix, and pass with it.
- **Rerun:** The case held on a real cluster. Its control was not run again.
