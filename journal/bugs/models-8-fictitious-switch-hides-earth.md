# models-8: PowSyBl's terminal switch hid an earthing switch

**Found by** the model-run test of models and imports.

**Symptom.** The real switch was a confirmed disconnector, and could be closed on a live busbar.

**Cause.** `IidmReader` imported the fictitious breaker of a disconnected terminal as a device, which took the dead end.

**Fix.** `TerminalSwitches` merges its nodes and counts its equipment as open, except at a line or transformer. Without a terminal alias, a breaker that may belong to a line stays.

**Cost.** These breakers leave the model, and their rows must leave the point list.

**Test.** `ConvertedIidmTest.mergesTerminalSwitchesOfEarthingSwitch` and `resolvesEquipmentOfTerminalSwitchByAlias`.

**Rerun.** `iidm_fictitious_switch_hides_earth.py` and its control held.
