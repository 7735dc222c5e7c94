# operations-10: `up` could not resume a changed cluster

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** No `cluster.json` after a station was added, or `supervisor1` disabled.
- **Cause:** It waited for every station of the active model, with that user's token.
- **Fix:** It waits for the stations that it simulates, with any token that is still valid. `--model` must still name the original file,
  which describes the simulated field, and the message says so.
- **Cost:** None.
- **Test:** `MaintenanceProceduresTest.resumesWithAnAddedStationAndADisabledUser` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
