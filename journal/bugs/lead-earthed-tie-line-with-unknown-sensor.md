# An earthed tie line raised no alarm when its unknown sensor turned live

- **Found by:** Reading, in a model-run test; then shown by a unit test.
- **Symptom:** As in core-112, if no sensor had read dead since the earthing.
- **Cause:** That fix took only a dead sensor as the baseline.
- **Fix:** If a source raises the alarm of an earth that reaches no live sensor, the first live reading raises it again.
- **Cost:** An alarm that is still active is renewed once by that reading.
- **Test:** `AlarmEvidenceTest.raisesAClearedEarthAlarmOnceWhenTheUnknownSensorOfItsTieLineTurnsLive` failed without the fix.
- **Rerun:** There is no script; it was not run on a real cluster.
