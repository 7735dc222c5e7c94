# api-13: The overview stream kept an energized line dead

- **Found by:** The model-run test of the API.
- **Symptom:** A line changed while every station's summary stayed equal, and no event followed.
- **Cause:** `EventFrame` dropped an overview without stations.
- **Fix:** It also tests the lines. The same mistake hid changes of pending devices, link problems, the active gateway and last known
  values.
- **Cost:** More `link` events.
- **Test:** All three cases of `EventFrameTest` failed without the fix, and pass with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
