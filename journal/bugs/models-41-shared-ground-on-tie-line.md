# models-41: A tie line with a shared Ground could be energized while earthed

- **Found by:** The model-run test of the imports.
- **Symptom:** The breaker closed onto an earth that read CLOSED. 3.1.0 refused that.
- **Cause:** The fix of models-6 kept such switches in series, with an earth that no station reports. A side with its own source is
  evidently live, which excuses an unknown earth.
- **Fix:** The import fails, and names the switches whose `kind` it needs. Making them earthing switches beside an unknown conductor was
  rejected: a real disconnector could then be opened under load.
- **Cost:** Such an export needs overlay rows before its first import.
- **Test:** `BoundarySourceTest.rejectsUnconfirmedSharedGroundOfTieLine` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
