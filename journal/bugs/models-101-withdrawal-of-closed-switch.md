# models-101: Nothing ended the withdrawal of a switch that was closed locally

- **Found by:** The model-run test of the operators' tools.
- **Symptom:** It blocked model updates and plans, and a release skipped the closed switch. The withdrawal of a restore also stayed on a
  breaker that was found closed.
- **Cause:** Only a command or the release of an open switch ended a withdrawal.
- **Fix:** A release also ends that of a closed switch. A restore's withdrawal stands for a possible trip, and so ends at any close. The
  journal's user filter accepts "the restore".
- **Cost:** Only at format level 4.
- **Test:** `SwitchReleaseTest.endsTheWithdrawalOfALocallyClosedBreakerWithoutReleasingItsNextTrip` and
  `endsOnlyTheWithdrawalOfARestoreAtABreakerThatItFindsClosed` failed without the fix, and pass with it. Without the fix of the filter,
  `DurabilityPromisesTest.restoreDoesNotReviveUsedPermitOrForgetItsCommand` fails with status 404 where it lists the restore's withdrawal.
- **Rerun:** The case and its control held on a real cluster, in one run each.
