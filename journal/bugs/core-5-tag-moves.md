# core-5: A model update moved a tag to another breaker

- **Found by:** The model-run test of the core.
- **Symptom:** Exchanging two breaker ids while renaming a load put the tag on the wrong feeder.
- **Cause:** A terminal whose neighbors were all renamed was skipped, and both terminals were compared as one set.
- **Fix:** `PointLocations` matches each terminal. Renumbering a whole bay kept every neighbor, so it also compares what the bay feeds.
- **Cost:** Renaming the only line or load of a tagged bay is rejected. The comparison runs with the migration, on a worker.
- **Test:** `MovedEquipmentTest.keepsATagInItsBayEvenIfTheLineIsRenamed` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
