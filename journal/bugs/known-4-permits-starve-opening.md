# known-4: Successive permits starved an opening

**Since 5.0.0,** [concurrent checks](../concurrent-checks.md) replace `RefusalDecider`. The fix is unchanged.

**Found by** the model-run reproduction of the documented limits.

**Symptom.** An operator took a new permit for a bay transfer every 20 s. The coupler's opening was refused throughout the 75 s of the run.

**Cause.** An issued permit refused an opening if their conflict held for every value of the unknown readings, and a refusal reserves nothing.

**Fix.** The opening always preempts it. The kernel already authorized that, so the fix only deletes code: the further search in
`CommandEvaluator`, and the tolerance that `DecisionVerifier` had for it. The oracle has the same rule.

**Cost.** More permits are preempted: 25 of 3,090 dispatches instead of 13 of 2,759, in one restoration run each ([command](known-2-overtaken-close.md)).

**Overlapping dispatched commands: as specified.** Overlapping dispatched commands can still form a chain, and an issued permit still reserves its own device. The
specification requires both refusals. Only a reservation by the refused opening would bound the chain. It would refuse safe commands, and
`RefusalDecider` assumes that a refusal changes no state, so it was not built. The specification has no such reservation: it lists what
refuses a command, and a refused opening is not among that. It says that "no two accepted commands break a locked rule" wins over the opening for each
window. Each refusal names the permit, its holder and the remaining wait, and a do-not-operate tag on the next device ends a chain.

**Tests.** `OpeningTest.preemptsAnIssuedPermitThatItEndangers`. `EvaluatorPropertyTest` now rejects any refusal of an opening for a conflict with an issued permit, and `PhysicalHistoryTest` passes.

**Rerun.** `permit_chain_starves_opening.py` and its control held.
