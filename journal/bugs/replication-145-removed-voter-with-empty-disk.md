# replication-145: A removed replica that still votes loses its disk, and the others cannot recover 

**Found by** `RandomFaultsTest` with 3,000 more seeds of each kind: seed 201367 with changes of members.

**How it showed.** The removal of a replica was committed, but it was still a voter. It restarted with an empty disk, the others needed a
recovery quorum, and no leader was elected. It was not run on a real cluster.

**Cause.** By reading: `Quorums.hasBadDisk` counts an empty disk only at the registered address, and a removal deletes that address.

**Fix.** `ClusterState` keeps the address until the replica has left the configuration, and snapshot files end with such addresses. Counting an empty disk at any
address would bring back [replication-110](replication-110-restore-lets-old-host-lower-quorum.md).

**Test.** `DegradedReplicaTest.recoversWhileARemovedReplicaStillVotes`. After the [faster takeover](../leader-takeover.md) had changed the timing, seed 19 showed it too.

**Second fix.** An empty disk counts only at an address that was dialed, and a replica that kept running no longer dialed a removed one. If the other survivor had restarted,
nobody was elected. A replica now probes that address when another disk with the id connects. A model found it with seed 8200041. `DegradedReplicaTest.recoversBesideARunningLeaderWhileARemovedReplicaStillVotes` was the expected failure.

**Other seeds.** In 200040, 200664, 200721, 200848, 201024 and 201874, one change of members stayed pending for the 2 s in which the test adds
the removed replicas again, so its other requests were refused. All six passed in a copy of the test that retries for longer. The delay of
about 2 s equals `Ticks.SNAPSHOT_RETRY_INTERVAL`, because a follower dropped a snapshot that arrived while it installed another. It now keeps the latest. No seed showed two histories.
