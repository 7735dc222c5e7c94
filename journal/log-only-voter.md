# The log-only voter

**Problem.** Users have two control centers and at best a small third site. Its replica needed the model, the archive, four cores and a 500 GB disk, only to vote.

| Option | Verdict |
| --- | --- |
| A witness that stores only terms and indexes | An entry that it and one center commit is lost with that center, a minority |
| A role in the Raft configuration | Needs a new entry type, and safety does not depend on the role |
| **A setting of the process, announced in its hello** | Chosen. A replica that was never connected to the voter lists it as an ordinary member |

## Rules

1. It votes, acknowledges and is suspect like any voter. No quorum rule has changed.
2. It loses ties in an election. A delayed candidacy was rejected on paper: the fast election counts each voter's own pre-vote request as its grant, so every takeover would wait half a round trip longer.
3. As the leader it hands over to the first voter that has synced its whole log. For one leader timeout it waits for one that is fit and not suspect. The handover needs no commit, since the other replicas may need a snapshot first.
4. **It keeps an entry until a majority of the configured members has it in a snapshot,** itself not counted. Every majority that contains the voter then contains a replica that it can bring up to date, and no site needs to be configured.
   Waiting for all replicas would fill its disk while one is broken. A synced index would release entries sooner, but a restarted replica knows only its snapshot to be committed.
5. It sends retained entries where another leader would send a snapshot, and receives snapshots without their state. It drops one that its log contains, whose storage would delete entries that rule 4 covers.

**Storage.** At each of its stateless snapshots, the voter writes the committed entries since the last one to files of 1 MiB. That writes each entry twice. Keeping the segments would not, but they
contain overwritten and truncated entries, so finding one entry would mean reading all later segments, and a start would read them all.

**Forced recovery** appends the voter's later entries to the survivor's log, as a leader would. The survivor then loads them at its start, so its heap limits the gap that can be bridged.

## Tests

`LogOnlyVoterTest` has the scripted cases, with the takeover through the voter in under 150 ms of virtual time across sites. `LogOnlyVoterSimulationTest` covers the bound on log time and the disk alarm,
and `LogOnlyVoterProcessTest` the commands. The random faults of `RandomFaultsTest` and `RandomFaultSimulationTest`, and `scripts/fault-check --log-only-voter`, include it.

On two saturated cores, with 12 stations, `scripts/fault-check --log-only-voter` ran six faults of disks and leaders with three replicas, and `LOSE_SITE` and `KILL_SUCCESSOR` with five. No safety row had a violation.
Both runs failed `ANSWER_TIME`, and the first `RECOVERY`. It has not run at full size.

On e4593040, 10,000 new seeds of `RandomFaultsTest` with the voter passed, from 3300000, and 500 of the whole simulation at three sites, from 3400000. Before that, 5,000 and 900 seeds found
[one bug](bugs/earlier-disk-blocks-recovery.md). A seed of the whole simulation takes seconds of CPU time, so 10,000 of those have not run.
