# replication-145: A removed replica that still votes loses its disk, and the others cannot recover

**Found by** `RandomFaultsTest` with 3,000 more seeds of each kind: seed 200664 with changes of members. It is open.

**How it showed.** The removal of a replica was committed, but it was still a voter. It restarted with an empty disk, the others needed a
recovery quorum, and no leader was elected. It was not run on a real cluster.

**Cause.** By reading: `Quorums.hasBadDisk` counts an empty disk only at the registered address, and a removal deletes that address.

**Not tried.** The address would have to be kept until the voter has left the configuration, also in snapshots. Counting an empty disk at any
address would bring back [replication-110](bug-replication-110-restore-lets-old-host-lower-quorum.md). Until then, force recovery.

**Test.** `DegradedReplicaTest.recoversWhileARemovedReplicaStillVotes` is the expected failure, and passes if the disk is kept.

**Other seeds.** 200040, 200721, 200848, 201024, 201367 and 201874 end with a leader, but without a removed replica that the test adds
again for 2 s. In 201874, one change was pending for that whole time, so the others were refused. The cause of that delay, and the other five,
were not traced. No seed showed two histories.
