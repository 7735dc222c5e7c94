# At format level 2, the withdrawal of a restore returned after a release

**Since 5.0.0,** a leader raises a format level below 4 before it decides anything, so the tests below were deleted (905ed7fd).

- **Found by:** The model-run test of the [earlier fix](lead-restored-order-closes-at-level-2.md), on a real cluster.
- **Symptom:** After a release, a close and a commanded opening, a new order's close got status 409.
- **Cause:** The leader tested only the release of the current opening, and a movement ends a release.
- **Fix:** The archived withdrawal has the network version of the restore, in a field that level 2 already has. Its switches were open then,
  so a movement with a greater version proves a close, which also ends the withdrawal at level 4. A later trip needs its own release.
- **Cost:** None known.
- **Test:** `UpgradeEntryTest.endsTheWithdrawalOfARestoreAtLevel2WhenItsBreakerHasMoved` failed without the fix.
- **Rerun:** On a real cluster, in one run, the close was dispatched.
