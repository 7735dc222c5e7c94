# A replaced host kept its successor's new disk out of the cluster

**Found by** the model-run test of operations and upgrades.

**How it showed.** The host of r3 was replaced, and the old host started again. The successor then got an empty disk, and waited
forever for a leader to add it.

**Cause.** The old host took the session of r3 while the successor was down. Only a later log or a voter's disk displaced it, and an
empty disk is neither.

**Fix.** A process whose hello names the registered address also displaces a former voter at another address
(`PeerNetwork.isReplacedByAddress`). That voter keeps the session if it is ahead of this log, whose addresses may then be rolled back.

A hello of 3.1.0 has no address, so a new disk on that release is [found by dialing](core-105-replaced-hosts-keep-sessions.md).

**Cost.** None.

**Test.** `DegradedReplicaTest.admitsANewDiskAtTheRegisteredAddressWhileAReplacedHostRuns` failed without the fix, with an old host of either release.

**Rerun.** `replaced_host_blocks_empty_disk.py` and its control held.
