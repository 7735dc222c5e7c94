# A state thread that only orders and decides

**Problem.** At tenfold load, deciding had only 19% of the leader's state thread before the proof kernel
([tenfold-tail](tenfold-tail.md)). The kernel then saturated that thread.

## Design

| Work | Thread | Commit |
| --- | --- | --- |
| Verifying the leader's decisions | `worker`, each with a copy of the state | 11e06014 |
| Applying commits, queries, summaries, copies for scans and snapshots | `committed` | ac2e1747 |
| TLS, decoding and encoding for gateways | `gateway-io` | ac2e1747 |
| Mapping the indices of a proposed model | `background`, before the approval | d54af55d |

The leader replies at the commit, before `committed` has applied the entry. A read queues behind all entries that were added, so it
stays linearizable. The gain of each step alone was not recorded.

## What remains

Shares of the state thread's samples in async-profiler, on a saturated leader with 8 cores. The hosts are those of
[scale](../docs/scale.md), with five replicas at tenfold. One run each.

| | Tenfold routine, b2f00cc3 | Tenfold restoration, b2f00cc3 | 8,000 commands/s, 800b5fbd |
| --- | --- | --- | --- |
| First attempts | 65% | 68% | 74% |
| - the command's own rules | 25% | 13% | 36% |
| - conflicts | 7% | 34% | 6% |
| - affected sections | 20% | 9% | 5% |
| Later attempts of hard requests | 15% | 14% | 4% |
| Filtering and applying telemetry | 6% | 8% | under 2.5% |
| Commits and messages of peers | 3% | 4% | 6% |

## Roofline of the missed targets

**Capacity.** 20,000 decisions/s leave 50 us for each. A decision took 190 to 300 us of the state thread, depending on the host, and 78%
of that was deciding. The other 22%, at least 40 us, include shedding and cancellations, and are largely system calls that wake
other threads. Even a free check would therefore barely reach the target. It needs both checks in parallel, and one hand-off for
all replies of a commit. Two thirds of these commands are refused, and a refusal changes no table, so workers could decide those on
a committed version. [Parallel refusals](parallel-refusals.md) came later.

**Tenfold.** The routine load has about 1,700 requests/s, which leaves 0.5 ms for each. On b2f00cc3 the leader answered about 1,100 a second.
Single searches visit a whole island: checking a cut (`ProofChecker.checkCut`), and finding the affected sections. Collector pauses took
another 6% of the time: 537 in a minute of the restoration, 6.5 ms on average.

**Blackout.** The p99 of commands, 182 and 213 ms, is that of hard requests at their limit of 180 ms, and 0.6% of the decisions were
undecided. Empty entries had 32 and 54 ms.

## Inlining limits: not changed

The [compiler options](jvm-options.md) limit inlining for the sake of a cold start. With HotSpot's limits, one capacity run gave 4,803
decisions/s against 3,118, but another host was the leader. Replaying the restoration trace on one busy machine showed much less:

| `InlineSmallCode`, `FreqInlineSize`, `MaxInlineLevel` | CPU time of a request, us |
| --- | --- |
| **500, 70, 6** | 618, 620, 627 |
| 1000, 150, 9 | 586, 577, 564 |
| HotSpot's defaults | 575, 560, 564 |

The gain of 7 to 9% reaches no target, and its cost at a cold start was not measured. A [later comparison](jvm-options.md#inlining-limits) in a cluster found 23%.

## False mismatches

At tenfold restoration, followers reported five mismatches in 90 s. Each was a refused opening for which they found `PERMIT_CONFLICT` as a
further reason. We replayed six such decisions of a longer run, and each conflict was with an ISSUED permit. Such a permit blocks an opening only if a
search with a work limit finds the conflict certain, and is otherwise preempted. `DecisionVerifier` now accepts either
result for a refusal, but not for a dispatched permit.

## An hour of tenfold restoration

On b2f00cc3, with five replicas, a model activation and a leader kill, the leader was overloaded: 1,356,540 requests got 429 and
10,915 got 503. The latency table was lost. There was no further election, and no accident but four that a trip or reclosure after the
dispatch caused. Four replicas each reported 12 false mismatches. A replica used up to 3.7 GiB, and the longest collector pause was 285 ms, at the start.

## After a model activation

On c6d53cb6, single decisions within 2 s of an activation took 263, 342 and 567 ms. The activation itself takes about 60 ms. It also empties the support
cache, so every permit was unproven, and attempts took nearly three times as long for 5 s.

An approval now first proves the outstanding permits on the new model, in the background. In a tenfold restoration at 300 commands/s, the longest
request then took 132 ms, and answers were late for 1 s. In overloaded runs it was still 175 and 256 ms. The state thread and each worker
rebuild their permit index at once, and collector pauses of up to 54 ms followed. The next step is to hand over the prepared index too.

## Tenfold restoration

**Roofline.** The load has 1,040 requests a second. Telemetry and commits take 15% of the state thread, and collector pauses 11%. A p99 of 25 ms
needs that thread about half idle, which leaves 0.25 ms for a request. On a4b55284 one took 1.1 ms, of which
[offloading](two-tiers.md#workers-search-first-while-the-state-thread-is-busy) and a cheaper prover left 0.6 to 0.8 ms. A step takes 0.33 us on these hosts, even in a replay.

The recorded trace had hidden this: with 3,500 outstanding permits, a request took 4,000 steps instead of 2,100.

| Suspect | Finding |
| --- | --- |
| Conflict checks | Over half of the state thread. **The next bottleneck:** it still finds their regions and checks their proofs |
| The collector | 700 MB/s fill the young generation of 64 MB 12 times a second. With 256 MB, 1 GB or ZGC, the leader was still overloaded. Pauses at 1 GB took 50 ms |
| HotSpot's inlining limits; compact object headers | 4% faster; 7% slower, in a replay |
| The workers' copies | Applying entries takes 12% of the workers' time, and updating their indices 17%. Under 1% of the searches are repeated |
| The load generator | Under half of its 4 cores |
| The hosts | One leader's attempt went from 0.21 to 0.42 ms while it compiled a model. The hypervisor took 20% of another's time; we replaced that host |
| Scans | Each ended permit at a station with a doubt alarm sorted all dispatched permits, on every copy of the state. Fixed |

At 300 commands/s the thread is 35% busy with attempts, and most intervals of 5 s had a p99 of 33 to 59 ms. Outside the activation and the kill,
three stalls of 250 to 400 ms came 14 and 24 s apart. They delayed empty entries too, and no collector pause explains them. We suspect
snapshots, but did not isolate the cause.

## Rudmere's size

In a restoration the state thread is a tenth busy, and a p99 of 18 or 22 ms compares with 11 or 12 ms for an empty entry. The 1 to 2% of the requests that
need a worker probably form that tail, so only cheaper proofs would shorten it. With half of the stations silent, 1,000 permits and 5,000 holds, the p99
fell from 166 to 80 ms between a4b55284 and b5ac6570, with different seeds.

The longest request on the state thread took 12 to 49 ms, against a target of 5. That figure includes cold code and collector pauses of 5 to
15 ms. A first attempt ends after 10,000 steps, but an attempt with hints checks its proofs without a limit: up to 256,532 steps in the tenfold trace.

Capacity has the same [roofline](#roofline-of-the-missed-targets) as before. A routine attempt takes 0.12 to 0.2 ms on these hosts, and at three times
the capacity, receiving and shedding take another third of the thread.

**The main job did not get slower.** `scripts/compare` alternated a4b55284 and 99058aeb, which also has a newer prover, on a shared machine of 32
cores, with `--warm-up 12 --duration 15 --seed 341`. Other work loaded it in the routine runs, whose p99 was at most 1.24 times an empty entry's.

| ms | a4b55284 | 99058aeb |
| --- | --- | --- |
| Restoration, p99 | 48 / 18 / 13 | 23 / 14 / 17 |
| Restoration, maximum | 226 / 211 / 76 | 32 / 23 / 22 |
| Routine, p99 | 25 / 25 / 25 | 14 / 69 / 10 |
