# orders-6: An unknown sensor ended the alarms of a live held section

- **Found by:** The model-run test of orders and alarms.
- **Symptom:** Both CRITICAL alarms returned to normal when the sensors got bad quality.
- **Cause:** A section without a path to a modeled source counted as dead.
- **Fix:** Ending an alarm needs a dead sensor, or no path to a live or unknown one.
- **Cost:** None.
- **Test:** `AlarmEvidenceTest.endsTheAlarmsOfABackFeedOnlyWithADeadSensor` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
