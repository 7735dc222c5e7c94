# replication-111, replication-112: The leader's own address decided whether it admitted an empty disk

**Found by** the model-run test of the operators' tools.

**How it showed.** replication-111: in a cluster that had moved as a whole, a leader at its registered address admitted no empty disk.
replication-112: a leader that was registered by host name admitted an empty replaced host, which kept the successor out.

**Cause.** `PeerNetwork.hasMovedWith` guessed a move from a difference between the leader's `peers` entry and its registered address.

**Fix.** The guess is removed. Each replica remembers the unregistered address at which it last saw a member, and as the leader admits an
empty disk there. A changed registration, or a session at the registered address, clears the entry. In other cases the status and the log
ask for `cluster add`. A first version recorded the address when the connection opened, and failed the script: a replica that starts empty knows no members then.

**Second fix.** That entry was in memory, and never counted toward a recovery quorum. A member that named its registered address also cleared it, so behind address translation, as in the fault check,
no empty disk was admitted at all. `MemberLocations` now records the addresses of successful dials whenever the registered one is not among them, and the file `hints` keeps them through a restart.
A location ends with another registration or disk. It lowers the recovery quorum only if it is that of the process whose boot nonce is the member's last in the log, so the argument of
[replication-143](replication-142-restart-forgets-registered-address.md) applies.

An id that never was a member has no location and no replaced host, so the leader also admits it at its own `peers` entry.

**Cost.** A replica that never reached the member still needs `cluster add`. One that did not reach its last process does not count the empty disk for a recovery.

**Test.** In `DegradedReplicaTest`: `admitsANewDiskInAMovedClusterIfTheLeaderIsAtItsRegisteredAddress`,
`ignoresAnEmptyReplacedHostIfTheLeaderIsRegisteredByAnotherName` and `requiresRegistrationOfANewDiskIfTheLeaderNeverSawTheMovedMember`.
All three failed without the fix. `recoversWithANewDiskAtAnUnregisteredAddressOfAMovedCluster` was the expected failure. It now waits 200 ms for the probes before the power cut, and requires a clean member instead of a leader.
`admitsANewDiskBehindAddressTranslation` and `formsNoRecoveryQuorumBecauseOfAHostThatItsMemberHasLeft` cover the second fix.

**Rerun.** Both scripts held on a real cluster, in one run each. The controls and replication-112 ran on the first version.
