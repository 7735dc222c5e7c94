# A release erased a withdrawal that its operator had not seen

- **Found by:** The model-run test of orders and plans.
- **Symptom:** A release erased a withdrawal that its operator had not seen.
- **Cause:** Only movements had a version.
- **Fix:** A release with `networkVersion` skips a switch that was withdrawn since.
- **Cost:** A snapshot field of level 4. Withdrawals from level 3 get the version of the upgrade, so a release from a list
  that was read before it skips them.
- **Test:** `OrderCircuitTest.skipsAWithdrawalThatTheReleasingOperatorHasNotSeen` failed without the fix, and passes with it.
  So does `skipsAnUnseenWithdrawalOfFormatLevel3`.
- **Rerun:** The case and its control held on a real cluster, in one run each.
