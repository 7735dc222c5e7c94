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
a committed version. Neither was built.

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

The gain of 7 to 9% reaches no target, and its cost at a cold start was not measured.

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

On c6d53cb6, single decisions within 2 s of an activation took 263, 342 and 567 ms. We suspect the rebuilding of the permit index, but
did not profile it.
