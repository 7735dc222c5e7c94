# orders-60: A held line was energized without an alarm

- **Found by:** The model-run test of the fixes of orders and alarms.
- **Symptom:** The hold was placed on a live line with a silent far end. The line read dead, and was energized again.
- **Cause:** The fix of orders-31 kept the source as a known cause while it was merely possible.
- **Fix:** Only a live sensor is remembered, and one dead sensor ends that.
- **Cost:** Beside a sensor that is stuck at dead, a cleared alarm returns when an unknown reading becomes known again. A repeated alarm is
  the safer error.
- **Test:** `AlarmEvidenceTest.raisesTheAlarmOfAHoldThatWasLiveAtFirstAndThenReadDeadBesideUnknownReadings` failed without the fix, and
  passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
