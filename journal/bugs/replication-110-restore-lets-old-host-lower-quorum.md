# replication-110, replication-113: After a restore, an empty old host lowered the recovery quorum

**Since 5.0.0,** `recover --replace-host` [settles replication-113](replication-141-old-host-names-registered-address.md), and its expected failure is gone.

**Found by** the model-run test of the operators' tools.

**How it showed.** replication-110: a host was replaced, and later the cluster was restored. With the empty old host running, one rolled-back
disk won a recovery, and a confirmed tag was lost. replication-113: after a disk replacement, a new host could not end an outage.

**Cause.** `Quorums.hasBadDisk` took an initial disk id as proof that the member had replaced no host. A restore gives every disk that id,
and a disk can move with it. A disk replacement changes the id on the same host.

**Fix.** Another disk proves the loss of the member's disk only at the registered address. The status and the log name the ignored replica
and the procedure.

**Cost.** replication-113 stays open, and now applies to every new host: without a leader, it must name the registered address at first
(docs/recovery.md). 3.1.0 needed no such step. An empty old host and an empty new host send the same evidence, so only the administrator
can tell them apart. Former addresses in the replicated state might, but a restore or a rollback loses them; that was not tried.

**Test.** `DegradedReplicaTest.waitsForAMovedInitialDiskIfItsOldHostRunsWithAnEmptyOne` was an expected failure before the fix.
`recoversWithASecondHostThatNamesTheRegisteredAddress` tests the procedure. `recoversWithANewHostThatIsNotRegisteredYet` is the expected
failure of replication-113.

**Rerun.** The script of replication-110 and its control held on a real cluster, in one run each.
