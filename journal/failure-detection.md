# Failure detection and elections

**Problem.** Every answer is due within 250 ms through a leader failure, with a median gap of 85 ms after a kill, and without
spurious elections.

**Design.** Timeouts count ticks of the consensus loop, so a replica's own pause never looks like a silent leader. Heartbeats
between all replicas never wait for a disk. All replicas that hear a quorum start a pre-vote at once, and a tie goes to the lowest
id instead of a random delay. In simulation, 180 failovers of six kinds each took one term: at most 25 ms after a kill, 135 ms after
a pause, power-off or partition, and 185 ms when the leader could send but not receive.

**Measured** with `FailoverBenchmark` at 420 stations, 150,000 updates/s and 60 commands/s. The 32-core machine was shared, so only
rows with a similar load are comparable. No run had a spurious election between its faults.

| Variant | Load average | Trials | Gaps, ms | Slowest answer, ms |
| --- | --- | --- | --- | --- |
| Kill, no warm-up | 39-78 | 3 | 212, 503, 712 | 911 |
| Pause, no warm-up | 39-78 | 3 | 555 to a first-time leader, then 129, 135 | 588 |
| Kill | 21-33 | 5 | 146-180, median 167 | 206 |
| Pause | 21-33 | 5 | 121-138, median 125 | 154 |
| Kill, Shenandoah with huge pages | 32-100 | 5 | 166-250, median 191 | 596 |
| Kill, `leaderTimeoutMs` 50 | 79-100 | 5 | 64-184, median 145 | 281 |

A first-time leader spent most of the gap in cold code. `ConsensusWarmUp` and the replica's warm-up were added together, so their
gains are not separated. From the second follower's detection to a leader took 20-62 ms before, and 5-17 ms after.

**Closed connections gain less than we guessed.** We expected a killed leader's sockets to close at once. Linux frees the memory of
a process first, so all five kills in the third row were detected by the timeout. Time from SIGKILL to the close, three runs each:

| JVM | Live heap | ms |
| --- | --- | --- |
| ZGC | 10 MB | 9-12 |
| ZGC | 600 MB | 107-110 |
| G1 | 600 MB | 170-232 |
| G1, `-XX:+UseTransparentHugePages` | 600 MB | 14-20 |
| Shenandoah, `-XX:+UseTransparentHugePages` | 600 MB | 13-16 |

ZGC's heap is shared memory, for which this machine has huge pages disabled. Closed connections remain a signal because they cost
nothing: the other follower refuses the pre-vote if it still hears the leader.

**Open.** The 85 ms median is not met. The two candidates are huge pages and a timeout of about 50 ms. Both need a quiet machine to
judge, and the shorter timeout needs a 30-minute run for spurious elections. The default stays at 100 ms.
