# operations-40: The restore of a backup of 3.1.0 revived its releases

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** An order reclosed a breaker that had tripped again after the backup.
- **Cause:** Only a restore entry of format level 4 ends releases, and a restored cluster begins at the level of its backup.
- **Fix:** Below that level the leader follows the restore with withdrawals, which every release applies alike. Editing the snapshot was
  rejected, because a forced recovery has none to edit.
- **Cost:** `trips release --all` skips these withdrawals, so each is released by name.
- **Test:** `SwitchReleaseTest.endsEveryReleaseAtTheRestoreOfAnEarlierFormatLevel` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
