# At format level 2, cancelling a restored order ended the withdrawal of the restore

**Since 5.0.0,** a leader raises a format level below 4 before it decides anything, so the tests below were deleted (905ed7fd).

- **Found by:** The model-run test of the [earlier fix](lead-restored-order-closes-at-level-2.md), on a real cluster.
- **Symptom:** After the restored order was cancelled, a new order energized the line from its other end, or after the upgrade closed the tripped
  breaker itself.
- **Cause:** The leader filtered the archived withdrawal by the current pending closes.
- **Fix:** As at level 4, the withdrawal lasts until its switch is released or moves. No log entry applies differently.
- **Same mistake elsewhere:** A second restore at level 2 dropped the withdrawal of the first, and now repeats it. A release at level 2 skipped
  a withdrawn, normally open breaker that had never moved, and now accepts it.
- **Cost:** As at level 3, a switch that was released at the backup also holds orders back until it is released again.
- **Test:** In `UpgradeEntryTest`, `releasesANormallyOpenBreakerThatARestoreAtLevel2HasWithdrawn` failed without the fix. So did
  `keepsTheWithdrawalOfARestoreAtLevel2AfterItsOrderIsCancelled`, with the upgrade and with the second restore.
- **Rerun:** On a real cluster, in one run each, the close of the other end and the close after the upgrade got status 409.
