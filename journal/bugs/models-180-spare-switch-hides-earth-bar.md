# models-180: A spare switch hid an earth bar without a Ground

- **Found by:** The model-run test of the fix of models-161, on a real cluster.
- **Symptom:** An earth bar was named like the earth or had a GroundingImpedance, and one of its switches led to a dead end. The others became
  confirmed series disconnectors, and a close onto the earth was dispatched.
- **Cause:** `EarthResolver` took the dead end for the spare's earth side, which left a one-terminal earthing switch on the bar. In the last
  pass, `EarthDetector.mayBeEarthBar` accepted only series switches, so that switch counted as proof of a conductor.
- **Fix:** `mayBeEarthBar` accepts every switch.
- **Cost:** A real conductor with an earthing switch needs `kind` rows for its other switches if it is not live, has no other equipment, and is
  named like the earth or has an earthing impedance. Both RTE snapshots import to the same files as before.
- **Limit:** A bar without a Ground, an earthing impedance or an earth's name still passes for a conductor if it has a spare switch, since it has
  the topology of an ordinary bay with an earthing switch. For other equipment, see [models-181](models-181-other-equipment-hides-earth-bar.md).
- **Test:** All four cases of `SharedEarthTest.requiresTheKindOfEachSwitchAtAnEarthBarWithASpareSwitch` failed without the fix, and pass with it.
- **Rerun:** `model import` rejects the export and asks for `kind` rows, for both forms of the bar and both classes of the spare.
