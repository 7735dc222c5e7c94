# orders-15: A trip alarm ended while its station was silent

- **Found by:** The model-run test of orders and alarms.
- **Symptom:** It was WITHDRAWN although the breaker had tripped again.
- **Cause:** The 2 s of rest were counted in log time, on the last known value.
- **Fix:** They are counted up to the station's watermark, and the reading must be CLOSED.
- **Cost:** The alarm ends later by the age of the readings.
- **Test:** `AlarmEvidenceTest.keepsATripAlarmWhileTheRecloseIsUnconfirmed` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
