# models-181: Other equipment hid an earth bar without a Ground

- **Found by:** A model's reading of the code during the fix of models-180. A model-run test then closed an earth onto a live conductor on a real cluster.
- **Symptom:** A node was named like the earth or had a GroundingImpedance, had no Ground of its own, and held a load, a shunt or a transformer
  terminal. Earthing switches that were exported as Disconnectors onto it became confirmed series switches, so the model lacked the earth.
- **Cause:** `EarthDetector` took such equipment as proof of a conductor, although its terminal may be a neutral.
- **Fix:** No equipment at the node is that proof. The import stops and asks for `kind` rows.
- **The same kind, also fixed:** The neutral of a live transformer made the bar count as live, which was a second proof. Now the node must reach
  a source, or a load and a closed breaker, without passing a transformer. The name of a busbar was not read, nor were names such as `EarthBar` and `GND_BUS`.
- **Rejected:** Ignoring liveness altogether. Every distribution busbar with a Petersen coil would then need rows for all its switches.
- **Cost:** A real neutral with an earthing impedance and a switch needs a `kind` row. Both French snapshots import to the same files as before.
- **Limit:** A bar with no Ground, no earthing impedance and no name of the earth has the data of an ordinary conductor.
- **Test:** `SharedEarthTest`: the cases `WithOtherEquipment` and `AtTheNeutralOfALiveTransformer` failed without the fix.
