# core-112: An earthed tie line that turned live raised no alarm

- **Found by:** The model-run test of the fixes of the core.
- **Symptom:** Once operators had cleared the alarm that its source raised at the earthing, a live sensor raised none.
- **Cause:** The fix of core-102 covered only holds.
- **Fix:** It covers earths too.
- **Cost:** None.
- **Test:** `AlarmEvidenceTest.raisesAClearedEarthAlarmAgainWhenItsTieLineTurnsLive` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
