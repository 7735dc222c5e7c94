# orders-90: An earthed line was energized again without a new alarm

- **Found by:** The model-run test of the fixes of alarms.
- **Symptom:** It had been switched off while its sensor was unknown, and the alarm had been cleared.
- **Cause:** The fix of orders-6 reset the baseline only at a dead sensor.
- **Fix:** The baseline is that of 3.1.0 again. Only the return of a known back-feed raises nothing, as for holds.
- **Cost:** None known.
- **Test:** `AlarmEvidenceTest.raisesAClearedEarthAlarmAgainWhenASourceReachesItsUnknownSensors` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
