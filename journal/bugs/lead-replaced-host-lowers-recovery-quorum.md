# A replaced host lowered the recovery quorum, and committed entries were lost

**Found by** reading, in the model-run test of the core and during the fix of core-105.

**How it showed.** In the simulation: the old host of r3 ran, with its old or an empty disk. r1 and the successor committed while r2 was down.
r1 was rolled back, and recovered with r2 while the successor was down. They overwrote the commits.

**Cause.** `Quorums.hasBadDisk` took any other disk of r3 as proof that the one bad disk was r3's.

**Fix.** Only a disk at the registered address proves that. An empty disk elsewhere still counts if the member has its initial disk, which is
no successor, or if the cluster has moved as a whole. Otherwise a new host could not end an outage, because `cluster add` needs a leader.

**Cost.** Without a leader, the replacement of a later host must name the registered address at first (docs/recovery.md).

**Limit.** Both exceptions were unsafe, and [replication-110](replication-110-restore-lets-old-host-lower-quorum.md) removed them.
The limit of [core-105](core-105-replaced-hosts-keep-sessions.md) remains.

**Test.** `DegradedReplicaTest.formsNoRecoveryQuorumBecauseOfAReplacedHost` showed two histories in its four cases without the fix.
`recoversWithAThirdHostThatNamesTheRegisteredAddress` is the control.

**Rerun.** There is no script; it was not run on a real cluster.
