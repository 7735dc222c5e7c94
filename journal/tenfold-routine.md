# Tenfold routine load

**Problem.** With 4,200 stations and 10,000 held permits on one machine, 3.0.0 had a p99 of 101 to 217 ms, or failed up to 30% of the requests on a busy host. Version 1.0.0 has 11 to 14 ms.
We had suspected snapshots and cold code. The leader's metrics showed a saturated state thread instead: the load peaks at 2,150 requests a second, and 2% of the attempts took over 2.5 ms.

## A path before the cut

In a trace of 44,396 requests, the slow ones that we read proved `NETWORK_SPLIT` for a side that a permitted switch joins to the meshed grid. The cut had to show that the grid behind that switch
reaches the other side, and flooded it to do so, in the prover and again in the kernel. A search from both ends now finds that path, and the proof splits on it first. The kernel and the proof format are unchanged.

| Change | Mean steps | p99 | Maximum | Kept |
| --- | --- | --- | --- | --- |
| None | 738 | 5,336 | 338,538 | |
| The path, with four times the visits of the round | 623 | 3,168 | 421,257 | |
| **With sixteen times** | 611 | 3,063 | 43,597 | yes |
| Also a limit for cuts that grows with the work so far | 611 | 3,063 | 43,597 | no: the French-like maximum rose by a third |
| Also longer cuts before routing a world (from 609) | 600 | 2,913 | 43,597 | no: the tenfold restoration rose by 1.6% |

The gate's means all fell. Its tenfold maximum rose by 2.4%, and two others by under 1%.

## Collector and threads

Single runs on 32 cores, with that change. On a quiet host, 1.0.0 had a p99 of 11 ms and 3 pauses of 5.2 ms a second. We had 26 ms, and 6 pauses of 8.5 ms.

| Change | Result | Kept |
| --- | --- | --- |
| Tenuring threshold 0, and a `ProofCache` of 512 | p99 18 ms, pauses 6.9 ms. On a slow host, the threshold alone gave 10.0 against 10.3 ms | no: not confirmed |
| Eight collector threads; also 32 MB of young generation | Slow host: pauses of 11.2 ms; of 9.3 ms, twice as often | no |
| Three workers, not six | Slow host: 10% fewer pauses, and no failure against 1.4% | no: not timed at capacity, where followers need them |
| Generational Shenandoah | Overloaded machine: 19% failed, and a replica used 5 GB | no |
| Offloading nearly all requests | Slow host: attempts took 0.33 of the state thread instead of 0.55, and none failed against 1.4% | only above a share of a third; that rule was not timed alone |
| The alarm scan on a worker's state, not on a new copy twice a second | Removes a tenth of the garbage of the workers and the committed state. Latency was not timed alone | yes; with one worker, a hard request can wait for a scan |

## Result and roofline

Alternating with 1.0.0 on new seeds, c9d2e1ab had a p99 of 23, 150 and 21 ms against 12, 13 and 14, without a failure. **It is still slower.** In the second run one request held the state thread for 128 ms; we did not trace it.

An attempt takes 200 us against 75 in 1.0.0, so the state thread is 60% busy at the peak, and each pause leaves a queue. The profiles of time, allocation and survivors are all flat.
Equal latency needs about half of the attempt and of the garbage. The next bottlenecks are the eight copies of the state, which each apply every entry, and a close without a bounded region,
which visits all 11,000 permits: up to 69 ms, in one or two requests of the trace.
