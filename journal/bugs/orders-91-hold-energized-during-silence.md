# orders-91: A held line that was energized during a silence raised no alarm

- **Found by:** The model-run test of the fixes of alarms.
- **Symptom:** Its live sensor returned before the closed breaker.
- **Cause:** The fix of orders-31 took any earlier live sensor for a back-feed, and left the baseline although it raised nothing.
- **Fix:** Only a live sensor without a possible source is one, and a hold leaves the baseline only with an alarm.
- **Cost:** orders-92 stays open with orders-31: beside a dead sensor, a cleared alarm returns after a silence.
- **Test:** `AlarmEvidenceTest.raisesTheAlarmOfAHoldThatWasSwitchedOffAndOnWhileItsSensorsWereUnknown` failed without the fix, and passes
  with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
