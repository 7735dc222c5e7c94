# operations-101: The restore of a 2.0.0 backup journaled a withdrawal that had no effect

- **Found by:** The model-run test of the operators' tools.
- **Symptom:** A stored order closed a breaker that the journal showed as withdrawn by the restore.
- **Cause:** The restore runs at the backup's format level, and level 2 stores no withdrawal.
- **Fix:** At level 2, the withdrawal has the idempotency key `restore-INCARNATION`. The leader that raises the level finds it in the archive, and
  logs it again with the upgrade, for the breakers that an order has still to close and that nobody has released since.
- **Cost:** The journal shows the withdrawal twice. For the time at level 2, see [the later fix](lead-restored-order-closes-at-level-2.md).
- **Test:** `UpgradeEntryTest.storesTheWithdrawalOfARestoreAtLevel2UnlessItWasReleased` failed without the fix.
- **Related lead:** A leader change cannot separate a restore from its withdrawal. By reading: one call adds both to the open batch, which is one
  payload of the replicated log.
- **Rerun:** The case and its control held on a real cluster, in one run each.
