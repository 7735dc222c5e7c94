# models-140: A shared Ground on a node with a busbar was imported without a question

- **Found by:** The model-run test of the fixes of imports.
- **Symptom:** The earthing switches became plain series switches, and a close onto the earth was dispatched.
- **Cause:** As in models-41, -60, -80 and -110: the import took other equipment at a Ground as proof of a conductor. Each fix had removed
  one such proof. A busbar, a breaker, a shunt, a transformer, a load, a spare earthing switch, and a jumper or line before the Ground remained.
- **Fix:** Nothing counts as that proof. Each switch that no other switch separates from a Ground is unconfirmed, and the import fails if a
  source can reach it. CGMES and IIDM share this step. The fix also let a `kind` row name a `terminal`.
  That caused models-160 and models-161, and was removed.
- **Related paths, also fixed:** A node named like the earth was ignored if it had a busbar or a breaker. A busbar behind a declared earthing
  switch made the switch's other node the earth, which dropped a Ground there. A shunt with a Ground on its connected side could move to its
  unconnected terminal, which made its breaker an earthing switch.
- **Where a Ground still leaves the model:** Behind a single switch, which becomes the earthing switch; behind switches that are all declared,
  or of which a declared one leads to a certain conductor; behind a shunt whose other terminal is connected and has no Ground; on a node without
  conductors; and by a `remove` row.
- **Cost:** An export with a Ground directly on a conductor needs `kind` rows for the switches around it.
  `CgmesMappingTest.keepsConductorThatHasGroundBetweenTwoSwitches` now expects the rejection, and makes its former assertions with those rows:
  its topology equals that of a shared Ground with a breaker.
- **Test:** `SharedEarthTest`. Without the fix, 154 of its 162 generated topologies, and its 6 other exports, failed at the expected rejection.
- **Rerun:** On a real cluster, in one run each, the close was dispatched before the fix, with the busbar and with the breaker. Now both exports are
  rejected, and with `kind` rows the close is refused. The control held before and after. The models and questions of 8 conformity grids and both
  French snapshots are byte-identical; none of them has a Ground.
