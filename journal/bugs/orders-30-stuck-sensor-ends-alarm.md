# orders-30: An unknown reading ended CRITICAL alarms beside a sensor that was stuck at dead

- **Found by:** The model-run test of the fixes of alarms.
- **Symptom:** The live sensor, or the closed breaker, of a held section turned unknown, and both alarms ended.
- **Cause:** One dead sensor counted as proof.
- **Fix:** These alarms end only when no source and no sensor that may be live can be reached.
- **Cost:** An alarm lasts while a bounding switch or a sensor is unknown, until two operators clear it.
- **Test:** `AlarmEvidenceTest.keepsTheAlarmsBesideASensorThatIsStuckAtDead` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
