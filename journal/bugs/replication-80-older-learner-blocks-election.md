# A new disk on 3.1.0 prevented the election beside two upgraded voters

**Removed** in 5.0.0, whose replicas reject peers from before 4.0.0. The code and the tests for those peers were deleted in 951a9144.

**Found by** the model-run test of operations and upgrades.

**How it showed.** r2 ran 3.1.0, and caught up on an empty disk. Before its old disk had left the voters, the leader or all replicas
restarted. All three ran, and elected nobody.

**Cause.** A heartbeat of 3.1.0 does not describe the log, so `Quorums.hasBadDisk` took any such disk with a commit for a possible voter
of a later configuration. The recovery quorum then needed the lost disk.

**Fix.** A replica without a leader asks that disk for a pre-vote with its own last position (`Quorums.probeNewDisks`). A grant proves
what the heartbeat of 4.0.0 does: the disk is no voter with a later log, and has committed nothing beyond this one. A leader needs no
question, because only a later term can put a disk ahead of it.

**Rejected.** Trusting the local configuration, which lists the disk as a learner: it may be rolled back to before the promotion.
The commit index alone does not show that, because a restart lowers it to the snapshot's.

**Cost.** One more round trip in such an election, with an existing message. No format changes.

**Test.** `RollbackTest.recoversWhileANewDiskOfAnOlderReleaseCatchesUp` failed without the fix when all replicas or the leader restarted.
`formsNoQuorumWithARemovedReplicaAfterACompletedDiskReplacement` now also runs with a replacement that has the heartbeats of 3.1.0.

**Rerun.** Against a real 3.1.0, `old_learner_blocks_recovery.py` held, also with `--restart-leader`, and so did its control.
