# A cleared EARTHED_SECTION_LIVE could not return beside a failed sensor

- **Found by:** The model-run test of the fixes of imports and orders, as a lead from reading.
- **Symptom:** The section read dead and then live again, without an alarm.
- **Cause:** The fix of orders-30 also required proof to reset the baseline.
- **Fix:** Only the end of the alarm needs proof.
- **Cost:** As for orders-60.
- **Test:** `AlarmEvidenceTest.raisesAClearedEarthAlarmAgainBesideAFailedSensor` failed without the fix, and passes with it.
- **Rerun:** There is no script.
