# Two tiers

[Concurrent checks](concurrent-checks.md) replaced this design in 5.0.0.

## Problem

In 2.0.0 every search ran on the leader's state thread. One request held it for up to 281 ms, and all others, emergency openings
included, waited behind it. Even after the [local proofs](local-proofs.md), a few requests need a hundred times the mean work.

## Design

The state thread tries each request within one limit on all its work (`SearchAttempt`). A step takes 0.1 us in compiled code, and
0.2-0.25 us in a cluster's first minute. A request that exceeds the limit goes to a worker, which has its own copy of the committed
state. The worker's results are only hints: the state thread decides again on its current state, checks each proof, and evaluates
each violating world. A hint that is no longer true is searched again, within a small allowance or on a worker.

We did not validate a worker's read set. A search reads far more than its proof needs, so unrelated telemetry invalidates it.
Checking proofs also leaves the trust argument as it was: the state thread's kernel alone authorizes.

## Each change alone

| Change | Measured | Kept |
| --- | --- | --- |
| Hints instead of read sets | Replayed traces, valid at the first attempt: restoration 159 of 178, half silent with a worker 500 changes behind 237 of 298, tenfold 141 of 152 | yes |
| The tiers, together with the first local proofs | 32 cores, three alternating restorations: longest request on the state thread 94-112 to 11-21 ms | yes |
| Workers update their permit index while idle | Median ns for a worker's step on three noisy 8-core machines: 327, 469 and 158 without it; 374, 341 and 171 with it | no (9586baf9) |
| A first limit of 50,000 steps instead of 20,000 | Hard requests in a restoration: 75, 106 and 88 to 5, 4 and 28. The p99 relative to an empty entry: 1.15, 1.33 and 1.69 to 1.20, 1.32 and 1.44. Most hard requests had needed under 45,000 steps, and their second attempt alone took 2-7 ms | 40,000 |
| `ProofCache`: offer a command's latest proofs again | Mean steps: routine 739 to 669, restoration 3,126 to 2,897, crowded 5,652 to 5,551, tenfold 4,008 to 3,595. A worker's proof is checked once instead of twice | yes |
| Three interleaved searches for a color change | Mean steps: routine 761 to 739, tenfold 4,126 to 4,008 | yes |

`ProofCache` has a price: the kernel can walk far before it rejects an outdated cut. The worst routine request rose from 23,465 to
78,569 steps, until that check got a [limit](local-proofs.md). We had expected it to halve the hard requests, because a dispatch repeats its command. It did not move their p99.

After a locked violation, each further rule gets `DETAIL_SEARCH_STEPS`. With 3,000, the comparison with the oracle failed its bound on
omitted findings. With 10,000 it passes.

## What a second reader found

- A repeated search replaced the earlier hints, and a timeout discarded the running one. Hints now accumulate as they are found.
- A worker's "undecided" was believed even if it came from a far smaller budget.
- All four repetitions could run before the entry that had outdated the hints was committed.
- Openings waited behind other hard requests, and a new leader's requests behind its backlog of verifications.

## Limits

An attempt with hints has no hard limit on checking, because the alternative is a needless refusal. It is the longest work on the
state thread. The next step would be to check proofs on the worker, and only compare their supports on the state thread. That needs
formulas with an identity across threads, and adds to the kernel.

A routine request takes 85 us of evaluator time at the median. Its profile is flat: checking proofs and building supports 25%,
searching 23%, the permit index 14%, the permit's basis 10%, affected sections 6%. With no search at all, one thread would decide
about 12,000 requests a second. 20,000 needs kernels on several threads, by the same next step.

## Workers search first while the state thread is busy

At [tenfold restoration](state-thread.md#tenfold-restoration) searches took 52% of a saturated state thread, mostly in requests below
the first limit. We recorded 38,128 decisions of such a run, and replayed them through both tiers on one thread of a loaded machine,
with three workers that lag by 30 changes. Mean CPU time of a request in us, with a draft of cd228e0a:

| First limit, steps | Requests on a worker | State thread | Workers |
| --- | --- | --- | --- |
| 40,000 | 1% | 974 | 368 |
| 4,000 | 8% | 621 | 846 |
| 0 | 92% | 351 | 1,070 |

So the limit became 10,000 steps ([later 40,000 again](decision-warm-up.md#each-change-alone)), and 0 while decisions take over a fifth of the state thread and a worker is nearly free. A fixed 0
would add two hand-offs to every request, and check each easy one twice.

**The cluster gained much less than the replay.** An attempt with hints took 0.6 to 0.8 ms there. The replay's worker had just loaded the
same part of the model into the core's caches. In the cluster the workers probably also slow the state thread, through shared cores.
Each row is one run with other hosts or a newer prover, so the gains are not isolated.

| Change | Searched on a worker first | Failed requests, before any activation or kill |
| --- | --- | --- |
| None (a4b55284) | 0 | 38% |
| The state thread hands each search to a free worker; a newer prover | about half | 8.9% |
| A worker takes its next search from a queue; a newer prover | about three quarters | 5.4% |
| Only a newer prover, and no profiler (daeb5eea) | not recorded | 1.8% |

**Cheap requests gain nothing.** At 8,000 commands/s on 420 stations, one leader decided 2,457 a second with offloading and 2,378 almost
without. So `OffloadPolicy` also requires a mean attempt of 0.4 ms, which saves the workers' CPU time. We added that condition after a run
without offloading had reached 3,878, but that run had another host as its leader.

**Checking proofs on the worker: not built.** With hints the state thread has a flat profile. Of its samples, the regions and candidates of
conflicts take 16%, updating the permit index 10%, checking proofs 9%, and texts and affected sections 10%. A worker's kernel could hand
over a support for each proof and region. We estimate that this saves a fifth, or a third with the texts. It needs an identity for each
claim and view in the kernel, and still fails for proofs that read a list of all earths or traveling devices.
