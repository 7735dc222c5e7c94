# A conflict with a synchronizing permit was missed

**Found by** `EvaluatorPropertyTest.returnsTheSameVerdictFromAStateWithoutHistory`, on 2 of 40,000 new seeds. No release has the bug.

**Symptom.** A state without history missed the conflict with a dispatched close under `UNSYNCHRONIZED_PARALLEL`, which the oracle confirms. In both seeds another reason still refused the command.

**Cause.** `PermitIndex` caches the rules that protect each type of permit. The fix of [known-2](known-2-overtaken-close.md) replaced "supervised by a synchro-check" in its key by
"synchronizing". A synchronizing permit for a breaker without a synchro-check then got the rules of a supervised one, if that came first.
The API drops `synchronize` for such a breaker. A model update that removes the synchro-check under a dispatched permit leads there; it voids an issued one.

**Fix.** The key has both flags. **Cost.** None.

**Test.** Seeds 220,127 and 233,911 of that test fail without the fix.

**Rerun,** once each on a real cluster. Three lines join two asynchronous networks. A synchronizing close is dispatched at one end of each, whose station is silent, and an update
removes the synchro-check of one of those breakers. Without the fix, a synchronizing close at the other end of that line was permitted. With it, that close is refused with
`PERMIT_CONFLICT`, and those of the other two lines are permitted.
