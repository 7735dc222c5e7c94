# Recovery from bad disks

**Problem.** Raft assumes that a disk remembers. In prototypes, three libraries each lost about 1,200 acknowledged entries when a
member returned with an empty or old disk.

**One rule for votes and acknowledgements.** A quorum is a majority without suspect replicas, or a majority plus one of any kind.
The second shares two voters with every majority, so one bad disk hides nothing. There is no separate recovery mode.

Two simpler designs were rejected on paper:

- A suspect replica asks a recovery quorum for their last indexes and catches up to the highest. An acknowledgement from its previous
  life can still complete a commit after they have answered.
- A recovery quorum elects the leader, and then a majority commits. A paused candidate can hold a forgotten vote for a later term.

**What the seeded simulation found.** All three were failures of liveness.

| Seeds failing | Cause | Fix |
| --- | --- | --- |
| 3 of 100 | A replacement was promoted before the old voter was removed. Losing the new disk then left two dead voters of four | Remove first. The promotion then needs a majority of the previous voters too, or two voters could recover without it |
| 7 of 1,500 | After a restart the last configuration looks uncommitted, so an old promotion demanded the previous voters again | Repeat the configuration after a promotion and in each term |
| 1 of 1,500 | Compaction overtook each snapshot transfer | The leader keeps up to 200,000 entries or 128 MiB for a connected follower |

After the fixes 6,000 seeds passed, and 600 more with members being removed and added.

**Planted bugs**, and the failures among 201 random runs: no suspect state, 4; follower acknowledges before its sync, 5; leader counts
itself before its sync, 4. Scripted tests caught these too. Voting before the sync went undetected, so
`FailoverTest.electsNoLeaderBeforeBothVotesAreDurable` was added.

**Cost.** With one of three replicas down, restarting another stops service until the third returns. The survivors cannot tell this
from the case in which the restarted one has forgotten a later leader.
