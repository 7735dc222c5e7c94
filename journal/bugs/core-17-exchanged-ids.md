# core-17 and core-18: Exchanged ids moved a dispatched command, or a suspension

- **Found by:** The model-run test of the core.
- **Symptom:** A live section was earthed.
- **Cause:** That of core-12.
- **Fix:** That of core-12.
- **Cost:** None beyond it.
- **Test:** `MovedEquipmentTest.keepsADispatchedCommandOnItsSwitch`, like `endsTheSuspensionOfAMovedSensor`, failed without the fix, and
  passes with it.
- **Rerun:** The case held on a real cluster. Its control was not run again.
