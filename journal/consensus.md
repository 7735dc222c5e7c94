# Consensus: MicroRaft as a passive state machine

**Problem.** A prototype ran MicroRaft 0.9 on a clock scaled by 50. It failed over in about 150 ms, but took 3 s with a lagging
follower, and synced on the heartbeat thread. Reading the 0.9 source showed more traps.

| Trap in MicroRaft 0.9 | What we do | Test |
| --- | --- | --- |
| Timers in whole seconds, fixed election jitter | Our own ticks and tie-break | `FailoverTest.electsASuccessorWithoutSplitVotes` |
| Sync, apply and snapshot on the heartbeat thread | The store only queues; responses wait for the sync | `FailoverTest.keepsTheLeaderAndElects...`, `electsNoLeaderBeforeBothVotesAreDurable` |
| Exceptions from the state machine are swallowed | The application runs outside it | `RecoveryTest.stopsOnAnExceptionWhileApplying` |
| Steps back one entry for each round trip; one unbounded request in flight | `FollowerStream`: term hints, pipelining, byte limits | `CatchUpTest.commitsPromptly...` |
| A match index never decreases, so a rolled-back follower is stuck | Progress belongs to a session | `RecoveryTest.repairsABadDisk...` |
| Commits on half of an even number of voters | Match indexes are capped at the majority's | `RandomFaultsTest` with 4 voters |
| Ignores the term of a refused pre-vote | Heartbeats carry the term | `RandomFaultsTest` |
| Compaction after a restore can move the ring's head backwards | `MemoryLog` compacts first | `RandomFaultsTest` |
| Restoring a promoted learner uses the store before it is set | Initial members are the snapshot's | `RandomFaultsTest` |
| A node that replays its own removal terminates | The mode is never `REMOVE_MEMBER` | `MembershipTest.ignoresARemovedReplica...` |

**Options.** Staying on the public API, with a scaled clock and rewritten messages, cannot make the leader's sync or a snapshot
asynchronous; it was not built. Writing all of Raft would give up the tested vote, log matching, commit and configuration rules.
We kept those rules and drive `RaftNodeImpl` directly. The price is a dependency on `io.microraft.impl`, confined to the `raft`
package. An upgrade needs the long simulation run.

**Measured** with `ReplicatedLogBenchmark`: three replicas in one JVM on one disk, TLS, open loop. The 32-core machine was shared,
so these are upper bounds. Times are p50 / p99 in ms.

| | Load average 18 | Load average 72 |
| --- | --- | --- |
| Sync of 1 KB alone | 0.35 / 4.0 | 0.22 / 3.2 |
| 200 entries/s of 1 KB | 1.9 / 12 | 1.7 / 9.2 |
| 20,000/s of 1 KB | 7.8 / 69 | 3.8 / 28 |
| 200,000/s of 200 B | 6.5 / 69 | 84 / 348 |
| 20,000/s of 200 B, with a 50 MB snapshot every 2.5 s | 1.9 / 14 | 2.4 / 12 |

The roofline of a commit is one sync and one round trip. The path adds six thread wake-ups: consensus loop, follower's loop, its
writer, its loop, leader's loop, application. We suspect that they explain the remaining 1.5 ms on this machine, but did not
profile it. Pipelining and the parallel sync were not measured separately.

**What failed.** One 30 MB entry cost the leader its term, because it was fragmented and encoded on the consensus loop. With
those copies on the caller's and the writer's threads, five such entries committed under one leader in a median of 305 ms. Entries
behind a large one still wait for it.

## Independent review

A second reading of `replication` and `replica` found no way to lose or diverge a committed log entry within the stated
assumptions. It found these faults around the log, which the random simulation had not reported.

| Finding | Effect | Test |
| --- | --- | --- |
| A replica that lost only its log kept its archive through a forced recovery | It kept replaced entries, and skipped new decisions with the same versions | `ReplicaServiceTest.forcedRecoveryRemoves...` |
| The survivor's archive was ahead of its log | Forced recovery halted | the same |
| A replica that was installing a snapshot could be elected | No service until its archive copy ended | `FailoverTest.handsOverWhileTheElected...` |
| MicroRaft refuses a read before the leader's first commit, and we dropped it | Reads and rejections waited 500 ms | `FailoverTest.answersAReadThatArrives...` |
| The archive copy had a fixed 500 ms timeout | On a slow link, duplicates queued ahead of each next chunk | `ArchiveCopierTest` |
| A leader that no gateway reached stayed the leader | All stations unknown until an administrator acted | `ScriptedExecutionTest.leaderThatNoGateway...` |

The first attempt at the first row cut the archive at the restore entry. The test failed: the new history starts one entry
earlier, with the start of the term.

Not fixed: a disk that is rolled back to a time when it was the only voter elects itself. A leader whose state thread hangs
is replaced only by the 10 s watchdog.

**A tenfold model proposal** (88 MB of JSON, one entry) ran once beside a closed-loop client on a follower, without field
updates, at a load average of about 45. The slowest answer took 186 ms during the proposal and 58 ms during the activation, so the
entry stays unchunked. The proposal caused two elections at a timeout of 50 ms, probably through collector pauses, which reach
70-80 ms while such a model loads. Large models therefore get 100 ms; the run was not repeated with that.

## Round trips of a takeover

**Problem.** With 20 ms between sites, a cut-off of the leader gave answers of up to 347 ms. `SiteFailoverTest` simulates five
replicas at three sites. Its times are from a surviving replica's admission to its reply; 200 seeds.

| Slowest answer after a cut-off of the leader, ms | Median | Maximum |
| --- | --- | --- |
| Before | 256 | 267 |
| Only early requests | 217 | 226 |
| Only streams that start at the follower's commit index | 216 | 225 |
| Both | 177 | 184 |

- **Early requests.** A follower waited for the new leader's log time, which needs two commits, only to compute a deadline. It now
  offers the request with a deadline on the previous term's clock. The leader accepts it if its own clock continues that one.
  The follower repeats an unanswered call later, so an old leader may drop the offer; a new one drops the repetition.
- **Streams.** A follower that lacked more than the last entry cost a rejection and a probe. The first version made a transfer
  slower: MicroRaft ignores a whole request that starts below its commit index. The follower now skips that prefix.
- **Merging the two commits** was not built. A forwarded request arrives only when the first one completes, so it would gain nothing.

On real hosts, one of seven takeovers then still took three terms. The simulation showed it only with jitter and with links that
fail up to 40 ms apart, so that the survivors' logs differ:

| Of 600 seeds | Over 245 ms | Maximum |
| --- | --- | --- |
| Before | 28 | 603 |
| Only: a replica that refuses a vote waits for that election too | 2 | 292 |
| Only: after a pre-vote, none for a worse candidate | 12 | 417 |
| Both | 0 | 236 |

Only the package `replication.raft` uses MicroRaft, and `MicroRaftContractTest` pins what it assumes of the internals.
