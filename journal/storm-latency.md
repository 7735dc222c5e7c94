# Latency of the proof kernel in a cluster

**Problem.** On 4c56463, the default restoration had p50 17 ms and p99 257 ms. With 50% or 90% of the stations silent, 1,000 permits and
5,000 holds, about 40% of the requests failed. Unless stated otherwise, a whole cluster and its load shared an 8-core virtual machine.

| Profile of the leader's state thread | Deciding requests | Conflict checks alone |
| --- | --- | --- |
| Restoration | 90% | over 60% |
| With 50% silent, 1,000 permits, 5,000 holds | 94% | 80% |
| Restoration on the French grid, separate hosts | 66% | 52% |
| Routine tenfold load, separate hosts | 76% | 18% |

Alarms, movements, supervision, the format gate and state copies each stayed under the 3% to 4% that these call trees showed. Recounting all
stations after each link event took 6% on the French grid. It now follows only a change of status; that gain was not timed.

## The optimizing compiler

Its thread was busy throughout the first minute. Each cell is the p99 of requests in two restorations of 25 s, on different machines.

| Options | p99, ms |
| --- | --- |
| Unchanged | 212, 223 |
| C1 only | 846, overloaded |
| Default compilation thresholds | 772, 1,159 |
| **Less inlining** | 220, 128 |
| Less inlining, default thresholds | 1,865, 249 |
| Less inlining, C2 only for the core and collections | 637, 339 |

In nine pairs of routine runs, less inlining lowered the CPU use of the three replicas each time, from a median of 3.1 cores to 2.3. It did not
improve the p99, which was lower in four pairs. We kept it for the CPU time. Its cost in a fully compiled process was not measured.

## Warm-ups, each removed alone

Twelve machines ran all four variants in rotating order, 15 s after the start. Six began the routine load at once, and six killed the leader
after 15 s of it. Cells are medians in milliseconds.

| Variant | First command | Slowest answer at the start | Through the kill | Result |
| --- | --- | --- | --- | --- |
| All | 78 | 221 | 413 | |
| No command-path warm-up | 195 | 916 | 703 | kept |
| No `IdleChecker` | 67 | 193 | 215 | deleted |
| No warm-up of views | 56 | 140 | 229 | deleted |

We did not measure the first diagram or plan without its warm-up, nor the idle checks at 4,200 stations or after a long idle period.

`ReceiptPrefetcher`: offered 2,500 commands a second, six leaders decided 1,280 on average with it and 1,310 without. It gains nothing while
checks dominate, and is still present. The [AOT cache](aot-cache.md) was not measured again.

## Evaluator changes that are not in the product

We decided 4,964 requests from the log of a restoration again, in one thread on a busy machine. Times compare only within a row.

| Change | Mean, ms | p99, ms | Undecided refusals |
| --- | --- | --- | --- |
| No conflict check for a tagged device or after a LOCKED rule fails | 3.2 to 2.6 | 44 to 38 | 27 to 27 |
| A quarter of the step limit | 3.2 to 2.3 | 44 to 19 | 27 to 224 |
| No renewal of cached proofs | 3.2 to 4.0 | 44 to 49 | 27 to 27 |
| 8,192 steps for `Influence`, not 2,048 | 3.2 to 3.2 | 44 to 36 | 27 to 18 |
| With those steps: large quantifiers wait until a world violates them | 4.0 to 5.0 | 49 to 72 | 18 to 166 |
| With those steps: a barrier for the held-load atom | 4.0 to 3.4 | 49 to 39 | 18 to 14 |
| With that barrier: about a quarter of the step limit | 3.4 to 3.1 | 39 to 27 | 14 to 32 |

The barrier is the most promising. `Influence` has none for an atom with ignored nodes, so every opening of a disconnector questions the hold
rule of distant permits in silent stations. If that atom also ends at any source, sources bound its region, and about 2,000 conflict proofs become 106.

We tested it only together with half the step limit and a shorter conflict search for refused commands. That set had 505 differences from the oracle's reason codes, where
`EvaluatorPropertyTest` allows 143. We suspect the shorter search, but did not isolate it.
