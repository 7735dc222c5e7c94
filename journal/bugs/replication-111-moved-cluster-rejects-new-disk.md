# replication-111, replication-112: The leader's own address decided whether it admitted an empty disk

**Found by** the model-run test of the operators' tools.

**How it showed.** replication-111: in a cluster that had moved as a whole, a leader at its registered address admitted no empty disk.
replication-112: a leader that was registered by host name admitted an empty replaced host, which kept the successor out.

**Cause.** `PeerNetwork.hasMovedWith` guessed a move from a difference between the leader's `peers` entry and its registered address.

**Fix.** The guess is removed. Each replica remembers the unregistered address at which it last saw a member, and as the leader admits an
empty disk there. A changed registration, or a session at the registered address, clears the entry. In other cases the status and the log
ask for `cluster add`. A first version recorded the address when the connection opened, and failed the script: a replica that starts empty knows no members then.

**Cost.** The entry is in memory, and never counts toward a recovery quorum. So part of replication-111 stays open until the moved addresses
are registered: a leader that has not seen the member needs `cluster add`, and a recovery needs the empty replica to name the registered address.

**Test.** In `DegradedReplicaTest`: `admitsANewDiskInAMovedClusterIfTheLeaderIsAtItsRegisteredAddress`,
`ignoresAnEmptyReplacedHostIfTheLeaderIsRegisteredByAnotherName` and `requiresRegistrationOfANewDiskIfTheLeaderNeverSawTheMovedMember`.
All three failed without the fix. `recoversWithANewDiskAtAnUnregisteredAddressOfAMovedCluster` is the expected failure.

**Rerun.** Both scripts held on a real cluster, in one run each. The controls and replication-112 ran on the first version.
