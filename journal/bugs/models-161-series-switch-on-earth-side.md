# models-161: A series switch could remain on the earth side of an earthing switch

- **Found by:** The model-run test of the fix of models-140.
- **Symptom:** A GroundDisconnector and a Disconnector shared an earth bar without a Ground. After a correct `terminal` row for the first, the
  second was a confirmed series switch, and a close onto the earth was dispatched.
- **Cause:** The row dropped the earth side, and nothing checked what remained there. A `DISCONNECTOR` answer for a switch that shares a node named
  like the earth with an earthing switch had the same result.
- **Fix:** The `terminal` is gone (models-160). `EarthResolver.rejectLostEarths` checks the result: if anything that conducts to another node remains
  on the earth side of an earthing switch, that node must keep a direct earth.
- **Related leads, also fixed:** Switches that shared a Ground behind a GroundingImpedance or PetersenCoil, or a node named like the earth with a
  jumper or a line within the station, became series switches without a question. They now need `kind` rows, unless the node was live.
- **Limit:** Without a Ground on the node, other equipment there still counts as proof of a conductor
  ([models-181](models-181-other-equipment-hides-earth-bar.md)). A busbar without a Ground, an earthing impedance or an earth's name cannot be told from a real one.
- **Cost:** A switch at an earthing impedance that is not live in the export, such as an open neutral disconnector, needs a `kind` row.
- **Test:** In `SharedEarthTest`, `rejectsASeriesSwitchOnAnEarthBarWithoutAGround` (its case with a `terminal`),
  `rejectsASeriesSwitchOnTheEarthSideOfAnEarthingSwitch`, `requiresTheKindOfEachSwitchAtAnEarthingImpedance` and
  `requiresTheKindOfEachSwitchAtANamedEarthWithAStrap` failed without the fix.
- **Rerun:** `model import` rejects the export, with the row and with the row without its `terminal`. It also rejects the exports of both leads,
  which were not run on a cluster before the fix.
