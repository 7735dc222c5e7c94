# core-30: Renumbered double-busbar bays still moved a tag

- **Found by:** The model-run test of model updates.
- **Symptom:** The close of the tagged disconnector was dispatched.
- **Cause:** The fix of core-5 followed a bay only through pairs of switches.
- **Fix:** It also follows small junctions and busbar selectors. Treating every neighbor of a moved switch as moved was rejected, because it
  spreads through busbars.
- **Cost:** In a very small station, renaming one feeder can count as moving another.
- **Test:** `MovedEquipmentTest.keepsATagInABayWithASecondBusbar` failed without the fix, and passes with it.
- **Rerun:** The case held on a real cluster. Its control was not run again.
