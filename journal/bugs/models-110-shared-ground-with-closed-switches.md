# models-110: A shared Ground behind closed load-break switches was imported without a question

- **Found by:** The model-run test of the fixes of imports.
- **Symptom:** A coupler closed onto the earthed busbar.
- **Cause:** A closed load-breaking switch counted as proof of a conductor.
- **Fix:** A Ground on a node that has only disconnectors and load-break switches is ambiguous, whatever their positions. Doubting breakers
  too was tried and dropped: it rejects a Ground between the breaker and the disconnector of a bay, which the manual imports as a direct
  earth.
- **Cost:** Such an export needs `kind` rows.
- **Test:** `BoundarySourceTest.rejectsUnconfirmedSharedGroundWithClosedLoadBreakSwitches` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
