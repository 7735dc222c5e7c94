# Demoting absent voters

**Problem.** Five replicas stand at three sites as 2 + 2 + 1. After the loss of the first site, the restart of one survivor stopped all switching for good, with three intact
disks. The restarted replica is [suspect](recovery.md), and only a majority without a suspect can clear it, or a recovery quorum of four.

| Option | Verdict |
| --- | --- |
| Remove the absent replicas automatically | Two of three voters would then commit, so the loss of two of the five disks could lose a decision. |
| Demote, with a second commit index for replies | Every consumer of the log would need to know both. Not built. |
| Remove them from the configuration, and count the registered addresses for durability | A replica that is only being added would count, and stall a cluster with one voter down. A leader that has not committed in its term could not add a returning replica, whose sync it needs for that commit. |
| **Keep them as marked learners, and make the one commit rule stricter** | Chosen |

## Rules

1. An entry is committed by Raft's rule among the voters, **and** once a majority of the voters and the demoted together have synced it. Followers that commit apply both.
2. A suspect or demoted member counts toward the second majority. Its acknowledgement covers the whole log up to that index on its present disk, so its past does not matter. It
   still counts for no election, and for Raft's rule only in a recovery quorum.
3. Without that many responsive members nobody campaigns, and a leader steps down. So status and errors are those of any lost quorum.
4. The leader demotes one voter at a time, only while the present voters are a bare majority, and down to three. With one of five away, a demotion gains nothing, and that
   replica could not help in an election after its return.
5. The removal of one of three voters first makes a demoted member a voter again, even an absent one. **Wrong at first:** it left two voters, and the next lost disk stopped the cluster
   in 8 of 1,000 seeds.
6. A demoted replica compares a candidate's log with its committed entries, and with all before its newest configuration. It then votes as a removed replica
   does, which never receives its removal. **Wrong at first:** it compared its whole log, and in one seed blocked every election without being able to lead. The rule applies whatever its committed
   configuration says. The second reading suspected that a replica whose snapshot lists it as a learner would otherwise compare only that snapshot after a restart. The test of that case passes either way,
   apparently because MicroRaft's restore commits all but the newest configuration.

**Safety.** For elections, a demotion is a removal, and a promotion that of any learner; see [changes of members](membership-changes.md). Rule 1 only delays commits.

**Price.** Until their promotion, returning replicas elect nobody. If the first site returns at the moment when the second is lost, two demoted replicas and one voter need a forced recovery,
where five voters that had not restarted would have continued. After a power cut, all three voters must return.

**Format.** The mark is a new entry type and a trailing list of the snapshot, written only at format level 5 and only while a member is demoted. MicroRaft knows no such role, so the mark is
an attribute of its endpoint objects, outside their identity. It thus follows every configuration that MicroRaft applies, reverts or restores.

## Tests

`DemotionTest` has the scripted cases. Removing rule 1 from the leader or from the followers fails `commitsNothingOnTwoOfFiveDisks`. `RandomFaultsTest` loses two of five
replicas at random, with delays of 5 to 200 ms, among its other faults.

The third site can be a [log-only voter](log-only-voter.md).
