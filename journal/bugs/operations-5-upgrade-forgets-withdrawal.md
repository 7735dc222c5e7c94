# A withdrawal during the upgrade from 2.0.0 was forgotten

- **Found by:** The model-run test of the operators' tools.
- **Symptom:** A withdrawal during the upgrade from 2.0.0 was forgotten.
- **Cause:** Levels 1 and 2 store no withdrawal.
- **Fix:** A withdrawal gets status 409 while a replica runs 2.0.0 or older.
- **Cost:** Operators use a tag meanwhile.
- **Second fix:** A withdrawal that a 2.0.0 leader accepted only ended the release, and old entries must apply as they did. So the upgrade from level 2 logs a withdrawal of
  each unreleased trip, and of each open breaker that an order from before a restore has yet to close. An order's id names its incarnation,
  so other orders continue; the first version stopped them all. Data of later releases is not affected.
  Other open switches are not withdrawn, since that would refuse closes all over the grid. They keep all that 2.0.0 promised: no plan closes them, and no bulk release includes them.
  The state cannot show more, and an exact list would need a scan of the whole archive in a term's first entry.
  `restoresAWithdrawalThatALeaderOfFormatLevel2HasAccepted` and `withdrawsAfterARestoreThatALeaderOfFormatLevel2HasLogged` were expected failures.
- **Test:** `OrderCircuitTest.rejectsAWithdrawalThatTheFormatLevelCannotStore` failed without the fix. It was deleted in 5.0.0, whose leader raises a format level below 4 before it decides anything.
- **Rerun:** The case held on a real cluster, in one run; its control was not rerun.
