# replication-141: An empty old host that names its successor's address is taken for a new host

**Found by** a model-run review of the code. It is open.

**How it showed.** The old host has an empty disk, and the registered address as its own `peers` entry. It also has a
`peerListenAddress`, as it could not bind that address. On real replicas, it became the voter while its successor restarted, and the successor stayed out.
In the simulation, it also lowered the recovery quorum, so that one rolled-back disk lost commits. Both break the promise that a replaced host is ignored.

**Cause.** `PeerNetwork.isAtRegisteredAddress` believes the address in a hello. That is how a new host ends an outage
([replication-110](replication-110-restore-lets-old-host-lower-quorum.md)).

**Why it is not fixed.** The two hosts have the same configuration, an empty disk and a certificate for the same id, and neither answers at
the registered address. Any rule that lets the new one recover also counts the old one. Believing only a dial would leave a forced recovery
as the only way to replace a host without a leader. A fix needs a command with which the administrator names the new disk; that was not built.

**Test.** In `DegradedReplicaTest`, `ignoresAnEmptyReplacedHostThatNamesTheAddressOfItsSuccessor` and
`formsNoRecoveryQuorumBecauseOfAReplacedHostThatNamesTheAddressOfItsSuccessor` are expected failures.
