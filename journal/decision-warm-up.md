# The tail at Rudmere's size, and a warm-up of the evaluator

**Problem.** On 9087580a an attempt took 0.34 ms on average in the routine load, and 0.14 ms at capacity. The p99 was above that of 1.0.0.

Unless stated otherwise, each figure is one run of 20 s after 20 s of load, with the whole cluster on an idle AMD EPYC machine of 32 cores. A patched
build logged every task and sync over 1.5 ms. We matched those and the leader's collector pauses with the slowest 1.5% of the answers.

| Slow answers, of 52, by their longest overlap | A pass of the sequencer | Collector | Sync of the log | Nothing |
| --- | --- | --- | --- | --- |
| Routine | 21 | 7 | 5 | 19 |
| Blackout | 50 | 1 | 0 | 1 |

**We had guessed that collector pauses were the p99.** They took 0.3% of the time, 4 to 8 ms each. With ZGC, attempts took half as long
again, the routine p99 rose from 8.7 to 9.9 ms, and the leader grew to 2.1 GiB. Eight collector threads instead of four did not shorten the pauses.

On a crowded machine, a third of the samples of deciding were still in C1's code after 25 s of load. The existing warm-up made about 70
decisions there, on six stations.

## Design

`DecisionWarmUp` bootstraps a private state on the active model, and decides 8,000 commands with permits, moving devices, holds, trips and silent
stations. It starts when the replica is ready, and takes half a core for 12 to 18 s. We chose the active model because C2 omits the branches that
a profile lacks. We chose a private state because copies of the real one share their caches of proofs.

## Each change alone

Deciding is the time of all attempts in 40 s. These runs have the evaluator of 9087580a, and those with the warm-up also have 14bc3385, so the gain of the warm-up is not isolated.

| Load | Change | Deciding, s | Hard requests | p99, ms |
| --- | --- | --- | --- | --- |
| Routine | None | 2.3 | 11 | 8.7 |
| | The warm-up | 1.6 | 10 | 9.3 |
| | Also [HotSpot's inlining limits](jvm-options.md#inlining-limits) | 1.6 | 5 | 9.7 |
| | Also a first attempt of 40,000 steps, not 10,000 | 1.5 | 4 | 10.0 |
| Blackout | None | 4.6 | 115 | 32 |
| | HotSpot's inlining limits | 4.0 | 94 | 18 |
| | Also the warm-up | 2.9 | 80 | 14 |
| | Also 40,000 steps | 2.8 | 9 | 10 |

The routine p99 did not improve with that seed, which has a few attempts of 18 to 28 ms. With two other seeds it was 8.0 and 6.9 ms.

One later pair of routine runs on ten cores of a crowded machine isolates the warm-up: deciding took 2.5 s without it and 1.8 s with it. The p99 was 13.0 and
13.6 ms.

**The price.** With both the warm-up and the inlining, a cluster uses 60 to 140 s more CPU time in its first minute. Load that starts at once overlaps the warm-up: the routine p99
of the first 20 s was 15.5 ms against 12.5.

## What remains

With a cheaper evaluator too, and a new seed, 3664b3bf had a p99 of 7.0 ms (9087580a: 9.3) in the routine load, and 9.3 (17.7) in the blackout.
Empty entries had 6.4 and 7.6 ms.

The routine tail has no single cause. About a fifth of it overlaps a collector pause, and a sixth a slow sync, often beside the syncs of a snapshot.
Over half overlaps nothing that we logged. Six to eight slow answers came in the first milliseconds of each measurement, with the benchmark's first
status request. That request is now made earlier, for all versions; we did not time the change alone.

At 4,200 stations with 1,500,000 updates and 200 commands a second, the collector **is** the tail: p99 13 ms, with 3.5 pauses of 8 ms a second, which overlapped
133 of 142 slow answers. No answer took over 41 ms in those 20 s, so the [stalls of 250 to 400 ms](state-thread.md#tenfold-restoration) did not recur. On an overloaded
machine, reaching a safepoint took up to 415 ms, which a log of collector pauses omits. Look there next, with `-Xlog:safepoint`.
