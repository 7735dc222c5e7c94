# A rolled-back disk and a removed replica formed a second cluster

**Found by** the model-run test of replication and storage.

**How it showed.** The two elected a leader and opened a tagged breaker.

**Cause.** `Quorums` took any voter with an unknown disk id for the one bad disk, and lowered the recovery quorum. To a
rolled-back configuration, a replacement that was completed long ago looks the same.

**Fix.** Heartbeats carry a summary of the sender's log. A different disk lowers the quorum, or excuses a witness, only if it has
never been a voter or is not ahead of the asker. A suspect replica also starts no election while a replica outside its voters is
ahead of it. A removed replica is still not told of its removal: it may be down then, so safety cannot rest on that.

**Failed attempt.** Accepting only disks that never voted stalled 4 of 200 random runs: a replica that is rolled back to its
previous disk is the bad one too.

**Cost.** 29 more bytes in a heartbeat, which older releases ignore. A new disk on an older release lowers the quorum only while
it is empty. A replaced host that runs in the place of its successor counts as the one bad disk.

**Test.** `RollbackTest.formsNoQuorumWithARemovedReplicaAfterACompletedDiskReplacement`; without the fix it shows the second
history and the `NullPointerException` of the find. `RandomFaultsTest` passed 400 seeds of each kind.

**Rerun.** The script and its control held.
