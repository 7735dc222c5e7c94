# replication-140: After a replacement without a leader, the empty old host displaced its successor

**Found by** a model-run review of the fix of [replication-111](replication-111-moved-cluster-rejects-new-disk.md), which caused it.

**How it showed.** A new host named the registered address to end an outage, and `cluster add` then registered its real one. The old host
started with an empty disk, and became the voter while the successor restarted. The successor stayed out.

**Cause.** `PeerNetwork.recordMemberAddresses` took the address in a member's hello for its location. The successor's hello names the old
address until it restarts with a corrected entry, so the replicas remembered that as the address of a moved member.

**Fix.** Only an address at which a dial has reached the member is remembered. A replica dials the address in the hello of a member that is
not at its registered one, at most five times in a session.

**Cost.** One more connection to such a member, or one warning that it cannot be reached there. If the leader cannot dial a moved
member, its new disk needs `cluster add`.

**Test.** `DegradedReplicaTest.recoversWithASecondHostThatNamesTheRegisteredAddress` covers the whole procedure, and its four cases failed
without the fix. `admitsANewDiskOnAMovedHostWhoseAddressOnlyItsOwnConfigurationNames` is the control.

**Rerun.** On three real replicas, in one run each: the bug showed before the fix, and not with the fix or with the old host left off.
