# replication-141: An empty old host that names its successor's address is taken for a new host

**Found by** a model-run review of the code.

**How it showed.** The old host has an empty disk, and the registered address as its own `peers` entry. It also has a
`peerListenAddress`, as it could not bind that address. On real replicas, it became the voter while its successor restarted, and the successor stayed out.
In the simulation, it also lowered the recovery quorum, so that one rolled-back disk lost commits. Both break the promise that a replaced host is ignored.

**Cause.** `PeerNetwork.isAtRegisteredAddress` believes the address in a hello. That is how a new host ends an outage
([replication-110](replication-110-restore-lets-old-host-lower-quorum.md)).

**Why the address cannot decide.** The two hosts have the same configuration, an empty disk and a certificate for the same id, and neither answers at
the registered address. Any rule that lets the new one recover also counts the old one.

**Fix.** A disk that is no member is at an address only if a dial has reached it there. `recover --replace-host` is the administrator's statement for
the other case. It writes a file that the next start consumes, and the hello carries the flag only while the log is empty, so a host cannot repeat the
statement after its own replacement. The new host no longer needs a false `peers` entry, which also settles replication-113.

**Rejected.** Believing a host that has bound the address that it names: an old host often keeps its name, which then resolves locally to another address.

**Cost.** An empty disk waits for one more dial. One that the leader cannot dial needs the command. So does a new host on 4.0.0 that names the registered address.

**Test.** In `DegradedReplicaTest`, `ignoresAnEmptyReplacedHostThatNamesTheAddressOfItsSuccessor` and
`formsNoRecoveryQuorumBecauseOfAReplacedHostThatNamesTheAddressOfItsSuccessor` were expected failures, and pass. `StorageFailureTest` runs the command on real replicas.
