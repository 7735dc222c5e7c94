# A withdrawal during the upgrade from 2.0.0 was forgotten

- **Found by:** The model-run test of the operators' tools.
- **Symptom:** A withdrawal during the upgrade from 2.0.0 was forgotten.
- **Cause:** Levels 1 and 2 store no withdrawal.
- **Fix:** A withdrawal gets status 409 while a replica runs 2.0.0 or older.
- **Cost:** Operators use a tag meanwhile. A withdrawal that a 2.0.0 leader accepted still only ends the release:
  its state has no record of it, and old entries must apply as they did. `forgetsAWithdrawalThatALeaderOfFormatLevel2HasAccepted` is the expected failure.
- **Test:** `OrderCircuitTest.rejectsAWithdrawalThatTheFormatLevelCannotStore` failed without the fix, and passes with it.
- **Rerun:** The case held on a real cluster, in one run; its control was not rerun.
