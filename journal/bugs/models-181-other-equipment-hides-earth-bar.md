# models-181: Other equipment hides an earth bar without a Ground (open)

- **Found by:** A model's reading of the code during the fix of models-180, confirmed by a unit test. It was not run on a cluster.
- **Symptom:** A node is named like the earth or has a GroundingImpedance, has no Ground of its own, and holds a load, a shunt or a transformer
  terminal. Earthing switches that are exported as Disconnectors onto it become confirmed series switches, so the model lacks the earth, as in models-180.
- **Cause:** `EarthDetector.mayBeEarthBar` takes such equipment as proof of a conductor.
- **Fix:** None was tried. The same topology describes a real conductor, such as a transformer neutral with its earthing impedance, and the import
  cannot tell the earth side of a declared earthing switch there. An export with a Ground on the node makes the import ask for `kind` rows.
- **Test:** The six cases of `SharedEarthTest.requiresTheKindOfEachSwitchAtAnEarthBarWithOtherEquipment` are expected to fail.
