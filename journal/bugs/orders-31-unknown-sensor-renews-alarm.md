# orders-31: A sensor that was unknown for a while raised a cleared alarm again

- **Found by:** The model-run test of the fixes of alarms.
- **Symptom:** A back-fed held section, never dead, got `HELD_SECTION_LIVE` anew.
- **Cause:** An unknown sensor made the section dead for the baseline.
- **Fix:** `LiveEvidence` remembers the live sensor until one reads dead, and only new evidence raises the alarm (see orders-60).
  Requiring proof for the baseline was rejected: it loses the alarm of a section with a failed sensor.
- **Still open:** Beside a sensor that is stuck, at dead or at live (orders-92), the alarm returns. The readings equal those of a section that
  was dead meanwhile, and each wider suppression lost a CRITICAL alarm (orders-60, -90, -91, core-101).
- **Cost:** A field of the findings at format level 4.
- **Test:** `AlarmEvidenceTest.raisesAClearedHoldAlarmOnlyAfterASensorHasReadDead` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
