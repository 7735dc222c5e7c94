# replication-144: Several empty old hosts of the leader kept a new disk from it

**Found by** a model-written random simulation of host replacements, in 3 of 1,200 seeds.

**How it showed.** An empty replica had no session with the leader after 60 s, while at least two empty old hosts of the leader's id ran.

**Cause.** An empty replica rotates its session among the leaderless disks of one id, and takes the first that dials when a rotation is due.
Old hosts that dialed at the same time passed the session between them.

**Fix.** `PeerNetwork.isRotationDue` gives no turn to another empty disk, which cannot be elected.

**Cost.** None. Old hosts of 3.1.0 still get turns, because their hellos do not tell where their logs end.

**Test.** `DegradedReplicaTest.connectsAnEmptyReplicaToALeaderWithSeveralEmptyOldHosts` failed in its five cases without the fix.

**Rerun.** The 1,200 seeds passed. The case was not run on a real cluster.
