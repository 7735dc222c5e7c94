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

## A timeout of 50 ms, and warm takeovers

The figures above are for a default of 100 ms. It is now 50 ms for detection only: elections, connections and syncs keep their
timeouts, because those include round trips and disks. In simulation a pause, power-off or partition now takes at most 85 ms.

**Measured** on a dedicated 32-core AMD EPYC virtual machine, with G1 and huge pages, and all links through the benchmark's proxies.
Every JVM was under a minute old and still compiling, which kept about 12 cores busy for each cluster.

    scripts/benchmark -XX:+UseZGC io.interlock.benchmarks.replication.FailoverBenchmark --directory DIRECTORY \
        --trials 1 --rest-seconds 2 --fault PAUSE,CUT_OFF,KILL,KILL,KILL_GATEWAY

The timeout alone, with two clusters side by side and kills only, gains little, because the sockets now close after 30-70 ms:

| `leaderTimeoutMs` | Gaps, ms | Median | Slowest answer |
| --- | --- | --- | --- |
| 100 | 108, 113, 125, 154, 156, 162, 166, 201 | 155 | 201 |
| 50 | 93, 101, 120, 140, 143, 159, 189, 201 | 141 | 257 |

We keep 50 ms for the faults that close no socket. The rest of the gap was cold code in a first-time leader, so both warm-ups now
repeat elections and takeovers. That change alone, with one cluster, in three alternating runs:

| Fault | Gaps before, ms | Gaps after, ms | Slowest answer before / after |
| --- | --- | --- | --- |
| Kill | 62, 73, 96, 97, 153 | 39, 67, 74, 75, 104 | 155 / 132 |
| Pause, to a first-time leader | 106, 115, 124 | 85, 88, 102 | 149 / 112 |
| Cut-off | 83, 87, 119 | 68, 78, 92 | 119 / 92 |

After a kill, detection takes 35-55 ms, the election 5-18, the first commit and the copy of the state 4-18, and the commits of the
term's first entry and of the request the rest. In these 22 trials no request failed, no station turned unknown, and each fault took
one term.

**Thirty trials each**, with `--rest-seconds 1` and two clusters side by side. No request failed, no station turned unknown, and
each fault of a leader took one term.

| Fault | Gaps, ms | Median | Slowest answer |
| --- | --- | --- | --- |
| Kill | 83-142 | 114 | 146 |
| Pause | 54-106 | 68 | 106 |
| Cut-off | 53-74 | 62 | 75 |
| Gateway kill | 6-44 | 10 | 54 |

**Open.** Kills miss the 85 ms median. From the second kill on, the successor was the replica that had just restarted, because
a tie goes to the lowest id. Preferring the replica that has run longest may close the gap; it was not tried.
There has been no 30-minute run for spurious
elections at 50 ms. Two of the eight side-by-side clusters, one with each timeout, had an extra election while they started.

## The takeover of a replica that has just restarted

These runs had the whole cluster, the proxies and the load on 8 cores of a machine whose other 24 were busy.

**Roofline.** A closed connection is not seen at once: the kernel needs 45 to 75 ms to free a killed replica's memory. Huge pages
for `malloc` and an unrelocated class archive took that from 73 to 45 ms, too little against the timeout to keep. So detection takes
50 ms, and four syncs of 0.7 ms and five round trips add about 4 ms.

| Median, ms after the kill | Before (4 trials) | After (30 trials) |
| --- | --- | --- |
| Leader lost | 53 | 50 |
| Successor elected | 76 | 60 |
| Its log is applied, and it decides | 82 | 67 |
| Gap | 130 | 75 |

A profile of the takeover showed that our guess, cold consensus code, was mostly wrong. The successor's HTTP thread spent about 35 ms
in routes that no warm-up had run, much of it building Jackson serializers. Its three C2 threads also kept runnable threads off the cores.

| Each row adds to the previous one | Gaps, ms | Median |
| --- | --- | --- |
| Before | 115-224, 9 trials | 136 |
| Early requests, AOT cache and the later warm-up; under a profiler | 121, 133, 144, 350 | 139 |
| One warm-up through the real routes, with retries and cancellations; all codecs built in advance | 85-423, 7 trials | 98 |
| Two compiler threads for each JVM | 55-130, 6 trials | 88 |
| Reads and repeated dispatches in the warm-up, and all other commits in between | 42-114, 30 trials | 75 |

In the last row the slowest answer took 134 ms, no request failed, and each kill took one term. Running C2 under `SCHED_IDLE`
instead of limiting its threads gave a median of 84 ms, but one extra election. Preferring the replica that has run longest was
not needed.

## One-way and lossy links

**Problem.** With five replicas at three sites, 20 ms apart, two faults missed 250 ms: a leader that can send but not receive, and
the loss of a site while 2% of the packets between sites are lost.

A leader that receives nothing kept its followers content for 150 ms, until it stepped down. Stepping down sooner would also depose a
leader whose followers only paused. It now reports after 40 ms that it hears no quorum, and stops sending entries. Its followers wait
15 ms more and start a pre-vote, which fails if the leader has recovered.

Without a site, all three survivors are needed in five sequential round trips, and one lost packet stalls a connection for 25 to 35 ms.
After any control connection was silent for 25 ms, a replica therefore sends each control frame on the idle bulk connection too, for 2 s.
The receiver takes the first of the two. Doing so always would double the consensus thread's writes, and UDP would need a second secure
transport; neither was built.

`SiteFailoverTest` with 200 seeds, each row adding to the previous one. Figures are the slowest answer of a trial in virtual ms.

| Change | Leader receives nothing: median, worst | Site and 2% loss: median, worst | Of these, over 250 ms; with extra elections |
| --- | --- | --- | --- |
| None | 271, 284 | 231, 375 | 63; 8 |
| The leader's report | 168, 184 | 234, 681 | 70; 15 |
| Step down 150 ms after followers lose the leader, not 50 | not run | 233, 681 | 68; 8 |
| Copies | not run | 184, 247 | 0; 0 |

The report alone made the lossy case worse. On [separate machines](separate-machines.md#three-sites-with-200), with 1.0.0 under the same faults at the
same time, the first fault took 239 to 294 ms before and 141 to 177 ms after. The second took 173 to 311 ms before and 151 to 208 ms after.

## A leader that no gateway reaches

It waited 2 s to be sure of the silence, and then 1 s for a follower's reports, but readings expire after 2 s. The silence only has to
exceed the keep-alive interval, so it is now 0.8 s, and the follower's second of contact may precede it. In three trials the transfer
started 0.8 s after the cut instead of 2.8 s, and no station turned unknown instead of all.
