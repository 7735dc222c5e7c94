# A release erased a withdrawal that its operator had not seen

- **Found by:** The model-run test of orders and plans.
- **Symptom:** A release erased a withdrawal that its operator had not seen.
- **Cause:** Only movements had a version.
- **Fix:** A release with `networkVersion` skips a switch that was withdrawn since.
- **Cost:** A snapshot field of level 4. Withdrawals from level 3 have no version.
- **Test:** `OrderCircuitTest.skipsAWithdrawalThatTheReleasingOperatorHasNotSeen` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
