# core-150: A held tie line that turned live before the next scan raised no alarm

- **Found by:** The model-run test of the core.
- **Symptom:** The line read dead at its hold, and live 0.1 s later. `HELD_SECTION_LIVE` was never raised.
- **Cause:** The entry of a hold stored a baseline only if the section could reach no source. The baseline of core-102 needed a scan. A
  section that read dead behind a switch of unknown position had the same gap.
- **Fix:** At level 4 the entry stores the baseline that a scan would find, and a concurrent scan keeps it.
- **Cost:** Applying a hold that has a `liveWarning` colors the whole grid once. The time was not measured.
- **Test:** `AlarmEvidenceTest.raisesTheAlarmOfAHeldTieLineThatNoScanSawDead` and
  `raisesTheAlarmOfAHoldThatReadDeadBesideAnUnknownSwitchBeforeTheFirstScan` failed without the fix, and pass with it.
- **Rerun:** On a real cluster, all five held tie lines raised the alarm, in one run.
