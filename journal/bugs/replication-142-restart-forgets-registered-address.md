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

**replication-143.** If r2 was down during the registration, and r1 is rolled back to before it, neither stores it. To them the empty old host was r3
with a new disk. The same happened if r3 was never registered. The first guess was that no evidence separates the cases, but r3 counts at its new address only
after both others have stored its `ConfirmBoot`. With five voters, three of the other four have, of which two are in any lowered recovery quorum, and one is not rolled back.

The boot nonce now holds a 20-bit hash of the replica's own address (`BootNonces`). A new disk lowers the recovery quorum only if its hash equals that of
the member's last nonce in the log. A voter that lacks that entry has an older log than one that has it, and loses the election. A member's disk now also
displaces an empty process that holds its session.

| Alternative | Why not |
| --- | --- |
| An address field in `ConfirmBoot` | The same evidence, but new formats of the log and snapshot, which 4.0.0 cannot read during an upgrade |
| The leader registers a moved member by itself | It would register an alias or an outdated `peers` entry, and a moved leader is trusted before its own registration |
| A moved member stays suspect until it is registered | A cluster that has moved as a whole would never become ready |

Two addresses have the same hash with a probability of one in a million. Hosts with the same `peers` entry are told apart only by the dial. One in 256 nonces of 4.0.0 looks
like a new one, which at worst asks for `recover --replace-host`.

**Test.** In `DegradedReplicaTest`, `formsNoRecoveryQuorumBecauseOfAHostThatWasRegisteredAtTheLastSnapshot` and
`recoversWithANewDiskAtAnAddressThatWasRegisteredAfterTheLastSnapshot` failed without the fix.
`formsNoRecoveryQuorumBecauseOfAnOldHostIfOnlyItsSuccessorStoresTheRegistration` was the expected failure, and passes, as does `waitsForAMemberThatHasMovedWithoutARegistration`.

**Rerun.** On three real replicas, in one run each: the tag was lost before the fix, and kept with the fix or with the old host left off.
