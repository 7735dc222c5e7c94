# An earlier disk that was a learner again blocked a recovery

**Found by** `RandomFaultsTest`, seed 3203782 with a log-only voter, which played no part in it.

**How it showed.** A replica's disk was replaced, and the new one promoted. It then returned with the earlier disk, which the leader added as a learner. Both other voters restarted, and
nobody was elected.

**Cause.** A different disk that has ever voted and is ahead of a replica's log is taken for a good one, which that replica is too old to know. The learner was ahead only by uncommitted entries
that no voter had synced, so the recovery quorum still needed the lost disk.

**Fix.** `Quorums.hasBadDisk` compares the entries that the disk would require of a candidate. For a voter those are all, as before, and for a learner the committed ones.

**Test.** `RandomFaultsTest.recoversBesideAnEarlierDiskThatIsALearnerAgain` fails without the fix.
