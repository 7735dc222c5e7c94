# models-160: The `terminal` of a `kind` row could put an earthing switch on its own Ground

- **Found by:** The model-run test of the fix of models-140. No release had the bug.
- **Symptom:** An export listed a switch's terminals in the other order. The unchanged overlay moved the earthing switch from its busbar to the
  earth bar, and a close onto the earthed busbar was dispatched.
- **Cause:** `OverlayApplier.setKind` dropped the other node without a look at the topology.
- **Fix:** A `kind` row takes no `terminal`, as in 3.1.0. Only `EarthResolver` selects the earth side, and the import fails where it cannot tell.
- **Cost:** No overlay can declare an earthing switch whose earth side also has a load, a transformer, a jumper or a line, or is a busbar without
  a Ground, an earthing impedance or an earth's name. The error says how to correct the export. Two tests of `SharedEarthTest` that answered with
  a `terminal` now expect that error in those topologies, and the test of the column's syntax is gone.
- **Test:** `SharedEarthTest.keepsTheEarthWithEveryAnswer` imports 162 topologies with 49 pairs of answers each. In every accepted result, a switch
  earths its conductor, or is in series with the Ground as a direct earth. Without the fix, all 162 failed.
- **Rerun:** The import rejects the overlay. With the same rows without a `terminal`, a real cluster refuses the close with `ENERGIZE_EARTHED`.
