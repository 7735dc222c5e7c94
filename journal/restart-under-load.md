# Restarts and takeovers in a storm

**Problem.** `scripts/fault-check --restoration` failed `ANSWER_TIME`.

Unless stated otherwise, three replicas had a virtual machine with 4 cores each, and the gateways, the field and the load shared one with 8.
Half of the stations used IEC 104. Hosts differ in speed by up to a factor of two. Cells list every trial.

## The late answers

One run of a4b55284 under the fault check's load and a profiler, with eight faults. As in the check, an outage counts from 5 s after the HTTP ports open.

| Cause | Late answers | Evidence |
| --- | --- | --- |
| A cold leader behind the retries of an outage | about 170 | For 6 s, a third of its state thread's samples were interpreted, behind the queue of the one C1 thread |
| Repeated attempts of a hard request in a young JVM | about 20 | Attempts of 64, 80 and 51 ms in a row. Replays had closes of 600,000 steps, which cd228e0a removed |
| All stations return together | 6 | 400 ms of a saturated state thread, 59% deciding and 24% telemetry |
| A successor that had restarted 22 s earlier | 3 | 306 ms, against 75 ms in a JVM of 52 s |

We had guessed that stale stations make checks expensive after a restart. A replay showed the opposite: those seconds had
a third of the usual steps, because the jump of log time ends most permits.

## Changes

All replicas were killed under that load, with the variants alternating. *Late* counts from 5 s after the last HTTP port opened.

| Variant | C1 thread of the leader, CPU seconds | Late |
| --- | --- | --- |
| a4b55284 | 9.6, 6.8, 7.2 | 294, 2, 18 |
| A restoration as the AOT training (9c9f5845), and a loaded leader may skip its warm-up | 11.1, 8.7, 8.3 | 446, 24, 36 |
| That, with `C1MaxInlineSize=12` and `C1MaxInlineLevel=3` | 8.3, 5.0, 3.5 | 99, 2, 0 |
| That, with the shortest warm-up on all replicas | 3.5, 3.8, 3.5 | 0, 0, 0 |
| *A second series, on cd228e0a with the earlier warm-up start and those limits:* | | |
| The restoration as training | 6.5, 4.6, 5.9 | 1, 0, 55 |
| **The short training** | 5.1, 4.1, 3.9 | 0, 0, 2 |
| The short training, limits of 6 and 2 | 4.6, 4.9, 4.0 | 0, 0, 0 |
| The short training, one C2 thread instead of two | 4.0, 4.1, 3.6 | 0, 0, 0 |

- **The longer training failed.** We expected better profiles for the evaluator. The state thread's CPU time did not change, and C1 had more to do.
- **The warm-up started after 9 s,** because it waited while any station returned. It now starts at most 3 s after the quorum, and not on a leader
  that has already made ten attempts. Neither change was timed alone.
- **A replica that has joined a running cluster delays its candidacy** by up to 30 ms for a minute. A tie used to go to the lowest id, often
  the replica that had just restarted. In the 24 final failovers, the successor was never the replica that had just restarted.
- **Fingerprints of the model** took 0.2 s of a restart's critical path in a profile, and are now computed for an update only. Not timed in a cluster.
- **A search ends after 150 ms,** not 180. Across three sites, four undecided requests of 18,016 had taken 252 to 266 ms. Not measured again.

## Each optimization removed alone

Under the restoration alone, all replicas were killed, and the leader again 14 s after the launch. The length of the replay varies the first column by
over a second, so only large effects show.

| Without | Launch to the first term, s | To the last late answer, s | Slowest answer through the kill, ms |
| --- | --- | --- | --- |
| Nothing | 2.6, 2.6, 3.1 | 9.1, 3.4, 4.3 | failed, 89, 250 |
| The AOT cache | 3.8, 4.9, 3.8 | 5.3, 6.4, 5.8 | 170, 106, 233 |
| The C1 limits | 4.4, 2.7, 5.0 | 7.3, 6.3, 6.2 | 138, 182, 94 |
| The low compilation thresholds | 2.8, 5.2, 3.7 | 4.2, 8.8, 6.3 | 67, 167, 135 |
| `CompilerPriority` | 4.2, 3.2, 3.4 | 5.7, 10.0, 6.9 | 376, 528, 132 |
| `PreloadedState` | 2.7, 2.8, 5.4 | 3.2, 4.8, 11.9 | 154, 170, 182 |
| The early encoding of the catalog, which only restarted gateways need | 3.6, 3.7, 4.5 | 5.7, 4.3, 4.8 | 129, 134, 262 |
| `CodecPreloader` | 3.0, 2.5, 3.8 | 4.8, 3.7, 8.2 | 215, 156, 258 |
| The warm-up | 3.4, 3.2, 3.3 | 6.4, 4.8, 3.7 | 244, 185, 268 |

A new cluster without the AOT cache, all on 8 cores, then got the routine load at once:

| Without | First command, ms | Answers over 250 ms in the first 4 s, of about 650 |
| --- | --- | --- |
| Nothing | 57, 43, 64 | 1, 18, 106 |
| The warm-up | 441, 387, 514 | 463, 505, 523 |
| `CodecPreloader` | 37, 56, 91; again 58, 52 | 0, 35, 394; again 2, 74 |
| `CodecPreloader` and the C1 limits | 68, 41, 64 | 125, 3, 228 |

Nothing was deleted. The warm-up and the cache clearly earn their place, and the C1 limits and the priority probably do. `CodecPreloader` leans the same way
in the second table. These trials cannot resolve the thresholds, the catalog or `PreloadedState`, which overlaps 0.7 s of the critical path in a profile.

`IdleChecker`, `ReceiptPrefetcher` and the suspensions were already gone. The encoder thread and the paced polling were measured alone in
[cluster-capacity](cluster-capacity.md) and [gateway-transport](gateway-transport.md).

## The fault check on 32 cores

`--restoration --skip-expiry --faults 6 --kinds KILL_CLUSTER,PAUSE_GATEWAYS,PAUSE_FIELD,KILL_LEADER,PAUSE_LEADER,DELAY_TELEMETRY`, alternately.
No safety row failed. **Every run failed `ANSWER_TIME`.** The machine was not idle: the result follows the time for which its cores waited for the host.

| Seed | a4b55284: late; cores waited | 749e3534 |
| --- | --- | --- |
| 41 | 2 of 3,862; 25 s | 146 of 7,099; 1,684 s; `RECOVERY` 5.7 s |
| 42 | 440 of 4,141; 418 s; `RECOVERY` 8.3 s | 16 of 3,998; 255 s |
| 43 | 7 of 6,387; 284 s; `RECOVERY` 5.5 s | 2 of 3,707; 85 s |

In seed 42, six answers followed the return of both gateways, six the pause of a leader whose successor was 9 s old, and two the restart. The other two,
and both of seed 43, were no HTTP requests, and so SCADA selects. We did not find their cause.

## Roofline of the misses

**Recovery in 3 s.** The disk holds under 100 MB to read, so the limit is CPU time in a cold JVM. One profiled start:

| Step | Seconds |
| --- | --- |
| The JVM reaches `main` | 0.45 |
| Configuration | 0.15 |
| Decoding the snapshot and compiling the model, beside the stores and TLS | 1.1 |
| Replaying the log (range of all trials, from the election) | 0.2-3.9 |
| Snapshots of 420 stations, beside the retries | 0.5-2.2 |

Without load, a4b55284 took 2.4 and 2.8 s. Under load, C1 alone took 2.4 and 3.3 s with no late answer after that, but it
[cannot carry a storm](storm-latency.md#the-optimizing-compiler). The next bottleneck is the replay. It starts only after the election, and may include a model update.
A start also resets the timer of the early snapshot, so restarts within 15 s of each other lengthen it; we suspect that in the two trials of 6.7 s.

**A paused leader at three sites.** Detection takes 50 ms, the election and the first commit three round trips, and a forwarded request two more. That is 150 ms before any
CPU time. The new leader then rebuilds its permit index, and decides the backlog. Its profile is flat: 50% deciding, of which a third for that index, and 19% gateway reports, measured at one site.

**The timeout stays at 50 ms.** Five replicas on such machines had six elections without a fault in 11 minutes on a4b55284. Collector pauses of a young JVM reach 53 ms.
A longer timeout would add directly to the miss above. The two final runs, of 10 minutes with three replicas, had no such election.

## No regression from offloading

Two fault checks on different hosts suggested that recovery after a restart of all replicas had become slower. Four hosts of 8 cores then each ran three builds
in different orders: `fault-check --restoration --stations 100 --replicas 3 --update-rate 36000 --iec104-percent 0 --faults 2 --kinds KILL_CLUSTER --duration 30 --skip-expiry`.

| Build | Slowest recovery on each host, s |
| --- | --- |
| a4b55284 | 6.6 / 5.5 / 9.3 / 4.2 |
| cc984899 | 4.1 / 4.1 / 5.2 / 7.6 |
| The same without offloading | 13.0 / 3.5 / 9.6 / 4.3 |

The spread within a build exceeds the differences. Five replicas on their own hosts, and IEC 104 stations, were not compared.
