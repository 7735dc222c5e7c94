# A withdrawal during the upgrade from 2.0.0 was forgotten

- **Found by:** The model-run test of the operators' tools.
- **Symptom:** A withdrawal during the upgrade from 2.0.0 was forgotten.
- **Cause:** Levels 1 and 2 store no withdrawal.
- **Fix:** A withdrawal gets status 409 while a replica runs 2.0.0 or older.
- **Cost:** Operators use a tag meanwhile.
- **Second fix:** A withdrawal that a 2.0.0 leader accepted only ended the release, and old entries must apply as they did. So the upgrade from level 2 logs a withdrawal of
  every switch that may have had one: each open switch without a release, and each open breaker that an order has yet to close, whose trip a restore may have hidden.
  Operators release them once. An exact list would need a scan of the whole archive in a term's first entry.
  `restoresAWithdrawalThatALeaderOfFormatLevel2HasAccepted` and `withdrawsAfterARestoreThatALeaderOfFormatLevel2HasLogged` were expected failures.
- **Test:** `OrderCircuitTest.rejectsAWithdrawalThatTheFormatLevelCannotStore` failed without the fix, and passes with it.
- **Rerun:** The case held on a real cluster, in one run; its control was not rerun.
