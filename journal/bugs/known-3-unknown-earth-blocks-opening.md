# known-3: An unknown earth beside a hold set two openings against each other

**Found by** the model-run reproduction of the documented limits.

**Symptom.** While the far breaker of a held, live line was being opened at a silent station, its source breaker got `PERMIT_CONFLICT` for 12 s.

**Cause.** A hold protected the dispatched opening in every world, although it refuses an opening only for every value of the unknown readings.

**Fix.** `ConflictCheck.passesHoldsAfterOpening` accepts a proof that the dispatched opening passes its own hold rule, on its retained
readings, with the new opening completed. That is the rule as changed for tie lines (core-15). The oracle has the same clause.

**Cost.** It refuses less: 541 more of the 32,407 recorded requests are permitted, and the mean steps of the two crowded traces fell by 4 and 7%.
Two parallel openings can now remove an unknown earth at once, as they already could one after the other; the second gets the warning that names the hold.

**Tests.** `HoldTest.opensTheSupplyOfAHeldLineDuringAnOpeningBesideAnUnknownEarth` failed before.
`refusesTheSecondOfTwoParallelOpeningsThatRemoveARetainedEarth` shows what stays refused. `EvaluatorPropertyTest` and `PhysicalHistoryTest` pass.

**Rerun.** `unknown_earth_blocks_opening.py`, with and without `--parallel`, and both controls held.
