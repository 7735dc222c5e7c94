# orders-32: An unknown breaker ended LOADS_LOST of a back-fed load

- **Found by:** The model-run test of the fixes of alarms.
- **Symptom:** The tripped breaker turned unknown, and the alarm ended.
- **Cause:** A live sensor with a possible path counted as a supply, although it had been live without one.
- **Fix:** `LiveEvidence` remembers the back-feed until the sensor reads dead or the path is certain.
- **Cost:** As for orders-31.
- **Test:** `AlarmEvidenceTest.endsTheAlarmOfABackFedLoadOnlyWithNewEvidenceOfASupply` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
