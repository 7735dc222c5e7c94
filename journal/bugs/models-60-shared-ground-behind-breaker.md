# models-60: A shared Ground behind the closed breaker of a dead tie line was ignored

- **Found by:** The model-run test of the fixes of imports and orders.
- **Symptom:** A coupler closed onto an earthed busbar.
- **Cause:** The fix of models-41 trusted any breaker between the earth and the source.
- **Fix:** The import fails wherever a boundary source can reach such an earth.
- **Cost:** More exports need `kind` rows before their first import. A stopped generator whose breaker is closed onto such an earth remains
  uncovered; the service permits no command that leads to that state.
- **Test:** `BoundarySourceTest.rejectsUnconfirmedSharedGroundBehindTheBreakerOfATieLine` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
