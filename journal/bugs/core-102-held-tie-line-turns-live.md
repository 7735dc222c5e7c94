# core-102: A held tie line that turned live raised no alarm

- **Found by:** The model-run test of the core.
- **Symptom:** Its sensor changed from dead to live, without `HELD_SECTION_LIVE`.
- **Cause:** A section with a source never counted as dead, but the source of a tie line is switched outside the model.
- **Fix:** A held section that reads dead beside a source raises the alarm when a sensor reads live.
- **Cost:** A list in the findings of level 4. A scan must have seen the dead reading. The alarm ends only when operators clear it or remove
  the hold.
- **Test:** `AlarmEvidenceTest.raisesTheAlarmWhenAHeldTieLineTurnsLive` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
