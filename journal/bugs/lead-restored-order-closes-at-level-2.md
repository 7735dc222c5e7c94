# A restored order reclosed a tripped breaker while the format level stayed at 2

**Since 5.0.0,** a leader raises a format level below 4 before it decides anything, so the tests below were deleted (905ed7fd).

- **Found by:** Reading the limit of operations-101, in a model-run review; then shown by a unit test and on a real cluster.
- **Symptom:** A backup of 2.0.0 was restored, and one follower still ran 2.0.0. A stored order closed a breaker that had tripped since the backup.
- **Cause:** The withdrawal of such a restore took effect only at the upgrade, which needs every member to be upgraded and reachable.
- **Fix:** Below level 3, the leader reads that withdrawal from the archive, and rejects each step that closes such a breaker or may energize its
  circuit. No log entry applies differently.
- **Cost:** Each such breaker needs a release, or a command outside the order. Until the upgrade, `check` and plans do not show the withdrawal.
- **Later:** The upgrade also covers [a restore by 2.0.0 itself](operations-5-upgrade-forgets-withdrawal.md).
- **Test:** `UpgradeEntryTest.rejectsTheCloseOfARestoredOrderAtLevel2UntilItsBreakerIsReleased` failed without the fix.
- **Rerun:** On a real cluster, in one run each, the close was dispatched before the fix and got status 409 after it. The control held.
