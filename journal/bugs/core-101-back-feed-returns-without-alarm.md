# core-101: A section that returned to a back-feed raised no alarm

- **Found by:** The model-run test of the core.
- **Symptom:** A held or earthed line with an unknown sensor was disconnected from a back-fed busbar, and connected again. 3.1.0 raised the
  alarm.
- **Cause:** The fix of orders-31 remembered a back-feed until a sensor read dead, even behind an open switch.
- **Fix:** `LiveEvidence` names the sensor that showed the back-feed. The memory also ends when that sensor reads dead, or cannot be
  connected.
- **Cost:** A sensor id for each back-fed hold, earth and load.
- **Test:** `AlarmEvidenceTest.raisesTheAlarmWhenASectionWithAnUnknownSensorReturnsToABackFeed` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
