# console-2: A run confirmed during an outage began when data returned

- **Found by:** The model-run test of the console.
- **Symptom:** **Run all steps** was confirmed under "No current data", and ran 14 s later.
- **Cause:** Dialogs lie outside the inert area, and the run stopped only at the transition to stale data.
- **Fix:** The confirmation fails unless the data is current. A hidden tab, whose timer is throttled, also detects an outage at the next
  heartbeat.
- **Cost:** None.
- **Test:** `OutdatedOrderCases.startsNoRunWithoutCurrentData` failed without the fix, and passes with it.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
