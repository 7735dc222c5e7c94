# orders-7 = history-3: A hold that no scan had seen raised no alarm

- **Found by:** The model-run test of orders and alarms, and that of recorded histories.
- **Symptom:** A line reclosed 100 ms after its hold, and stayed live without `HELD_SECTION_LIVE`.
- **Cause:** Only a scan stored that a hold was dead.
- **Fix:** The hold's own entry stores it. A concurrent scan would overwrite that, so `rebaseFindings` merges it, and discards a scan of a
  replaced model. A scan that threw an exception had also ended all scanning for the term.
- **Cost:** Format level 4.
- **Test:** `AlarmEvidenceTest.raisesTheAlarmOfAHoldThatNoScanSawDead`, like `discardsAScanOfThePreviousModel`, failed without the fix, and
  passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
