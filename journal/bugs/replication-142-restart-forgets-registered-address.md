# replication-142, replication-143: After a restart, the address in the last snapshot counted as the registered one

**Found by** a model-written random simulation of host replacements, during the fix of replication-140.

**How it showed.** r3 moved with its disk, and was registered. r1 and r3 confirmed a tag while r2 was down. After a power cut, r1 was
rolled back to after the registration, and the old host started with an empty disk. r1 and r2 recovered without r3, and the tag was lost.
Conversely, an empty disk at the new address could not end an outage.

**Cause.** The network used the committed addresses. The commit index is not stored, so until the next election they are those of the
snapshot, or of the last configuration that is known to be committed. That bypassed the fix of [replication-110](replication-110-restore-lets-old-host-lower-quorum.md).

**Fix.** `RaftCore.getRegisteredAddresses` also applies the changes of address in the stored log, until they are committed or replaced.
The network and the status use it.

**Cost.** A `cluster add` that was stored but never committed is in effect from a restart until a leader commits or replaces it.

**Still open (replication-143).** If r2 was down during the registration, and r1 is rolled back to before it, neither stores it. To them
the empty old host is r3 with a new disk, with which they must recover. No evidence that they have separates the two cases.

**Test.** In `DegradedReplicaTest`, `formsNoRecoveryQuorumBecauseOfAHostThatWasRegisteredAtTheLastSnapshot` and
`recoversWithANewDiskAtAnAddressThatWasRegisteredAfterTheLastSnapshot` failed without the fix.
`formsNoRecoveryQuorumBecauseOfAnOldHostIfOnlyItsSuccessorStoresTheRegistration` is the expected failure.

**Rerun.** On three real replicas, in one run each: the tag was lost before the fix, and kept with the fix or with the old host left off.
