# Collector and compiler settings

**Problem.** At storm load, p50 was 3.9 ms and p99 12 ms, although the disk and the sockets need about 1 ms. The leader's
busiest thread was the optimizing compiler: at 120 requests a second, a method needs 40 s to reach the default threshold of
5,000 calls, and runs in profiling code until then.

All runs used `bench --https` on an otherwise idle 32-core virtual machine, for 15 to 30 s after 10 to 20 s of warm-up. Each
row is one run. The p50 of identical runs varied by 30%, so only larger differences count.

## Collectors

Three clusters ran at once, on ten cores each and one disk, which adds about 1.5 ms to each.

| Storm, all processes on | p50 / p99 / p99.9, ms | Replica, MiB | Gateway, MiB | Leader, cores |
| --- | --- | --- | --- | --- |
| ZGC | 4.2 / 12.1 / 16 | 576-684 | 518-530 | 1.05 |
| G1, huge pages | 4.2 / 12.8 / 24 | 411-455 | 308-338 | 1.02 |
| Generational Shenandoah, huge pages | 4.3 / 13.0 / 40 | 715-867 | 439-456 | 1.28 |

That did not decide it, and we first kept ZGC for replicas because it does not pause. Ten times the size showed that this
was wrong. One cluster at a time:

| Tenfold, replicas on | p50 / p99 / max, ms | Leader's state thread | Median / longest pause, ms |
| --- | --- | --- | --- |
| ZGC | 3.2 / 58 / 296 | 71% busy | 0.2 / 0.3 |
| G1, huge pages, 5 ms goal | 2.6 / 22 / 63 | 58% | 8.8 / 29 |
| The same, 6 threads, tenuring threshold 1 | 2.5 / 14 / 45 | 56% | 6.8 / 16 |
| **G1, 4 threads, tenuring threshold 1, young generation of at most 256 MB** | 3.5 / 18 / 38 | | 9.1 / 13 |

ZGC's barriers cost CPU time on the one thread that is the bottleneck, and its heap is shared memory, for which huge pages are
usually disabled. Queueing behind a busier thread cost more than G1's pauses. Shenandoah was not tried at this size.
The ZGC row was the first run on a new virtual machine, and we found later that such runs are slower, so it overstates the
difference. An earlier ZGC run that was not the first had p99 247 ms at 73%, and the baseline had 73 ms.

The last row has a fixed young generation because G1 with a pause goal grew a replica to 2,136 MiB under overload at 420
stations; with the fixed size it stayed at 919 MiB. The same change took a tenfold gateway from 1,550 to 850 MiB (ZGC: 2,290).

**The price.** The longest pause seen was 32 ms, a remark under overload, against a leader timeout of 50 ms. A longer pause
causes an election, never a wrong answer. A model update at ten times the size keeps many new objects alive and may cause
one; see [below](#a-model-update-at-4200-stations).

## Compiler

| Storm on G1, three clusters at once | p50 / p99, ms | Start, s | Gateway, cores |
| --- | --- | --- | --- |
| Default thresholds | 4.2 / 12.8 | 18.4 | 0.46 |
| **Thresholds at a fifth** | 3.5 / 11.0 | 19.1 | 0.41 |
| C1 only | 5.5 / 14.0 | 11.7 | 0.61 |

Replicas use the lower thresholds. C1 alone is slower in steady state but saves over 10 s of CPU time in each process at
start, so a local cluster uses it on at most four cores, or for a grid of under 2,000 switches.

## Inlining limits

[Low limits](storm-latency.md#the-optimizing-compiler) save compiler time, but make the compiled code slower. Each cell is one run at 8,000 commands/s
on 32 idle cores. The second column has a newer evaluator and its [warm-up](decision-warm-up.md).

| `InlineSmallCode`, `FreqInlineSize`, `MaxInlineLevel` | Decisions/s | Later |
| --- | --- | --- |
| 500, 70, 6 | 4,091 | |
| 1000, 150, 9 | | 5,350 |
| **HotSpot's defaults** | 5,029 | 5,929 |

The defaults cost three replicas 45 to 130 s more CPU time in their first minute. Gateways keep the low limits, and so do the replicas of a local cluster
that each have one C2 thread. We did not measure the defaults on replicas with two cores.

## A heap of fixed size

An hour at tenfold load had two elections, from remark pauses of 416 and 686 ms. Marking began only with a nearly full heap, so G1
expanded it, and touched 500 MB of new pages within the pause. With the free ratios at 0 and 100 and marking from 55%, 15 minutes had
no election and no pause over 39 ms.

A full hour then showed [one more growth](separate-machines.md#tenfold-for-more-than-ten-minutes), of 460 MB in a pause of 492 ms. That is
about the fifth of the reserve that `G1ExpandByPercentOfAvailable` adds when pauses are frequent. With it at 0, the one growth in two
runs with a model update was 4 MB. We rejected `-Xmx` equal to `-Xms`: a committed proposal that does not fit would stop every replica,
and the upload limit depends on `-Xmx`. Capacity at 420 stations did not change: 10,100 decisions/s at p99 23, 17 and 24 ms, against 32, 22
and 14 ms for 9761c4e.

## A model update at 4,200 stations

A proposal and its activation at 150,000 updates/s, with the whole cluster on 8 cores of a busy machine and a leader timeout of
100 ms. One run each.

| Young generation | Longest pauses while the model compiles, ms | Elections |
| --- | --- | --- |
| **256 MB** | 110-340, on every replica | 3 |
| 48 MB | up to 102; four of 420-910 in which G1 expanded the heap, to 3.6 GB | 1 |

The compiled model survives, so a pause copies up to 170 MB. The snapshot and the activation caused no election.

With a heap that grows in small steps, we repeated the update on separate machines, under the full tenfold load. One run of 100 s
gave the five replicas different sizes:

| Young generation | Longest pause during the update, ms | Mean of the last 40 pauses, ms |
| --- | --- | --- |
| 256 MB | 67, 73 | 14, 8.3 |
| 128 MB | 46 | 9.5 |
| **64 MB** | under 45 on both | 4.6, 4.6 |

Its leader had 256 MB, and requests had p50 11, p99 58 and at most 252 ms. With 64 MB on all, and another leader, they had 7.0, 44 and
250 ms, and the longest pause was 38 ms. Neither run had an election. The longest gap, 155 and 187 ms, is therefore
[not a collector pause](tenfold-tail.md#a-model-update-under-that-load).

**The price is probably a slower cold start.** Tenfold load at full rate straight after start, alternately on 32 cores. Other changes lie between
the two commits, so the cause is not isolated.

| | 9761c4e, 256 MB | 9fe8198, 64 MB |
| --- | --- | --- |
| Answers over 250 ms, of 30,500 in the first 15 s | 0; 559; 0 | 1,040; 2,263; 419 |
| Failed requests among them | 0; 0; 0 | 0; 189; 52 |
| p99 of the next 45 s, ms | 9.8, 10.6, 9.4 | 10.4, 9.8, 10.9 |

We kept 64 MB: a model update is routine, whereas a start into the full tenfold load is not. An hour on separate machines then had 1 command
or dispatch over 250 ms and p99.9 57 ms, against 276 and 102 ms on other hosts before. 128 MB may be a better compromise; we did not time it.

## Elections at start

Two causes showed. A leader that is still loading its snapshot hands over to a replica that has finished, which is intended. The
first young collections of a replica took 50 to 65 ms on shared cores, so a replica now waits three timeouts until its warm-up ends.

## Large models

**Problem.** At 4,200 stations the leader was paused for 4 to 14% of the time. It allocated 450 MB/s in the restoration, and no site had more than 5% of that. Copying took three quarters of a young
pause, and a mixed one copied up to 62 MB. Samples of the survivors were mostly log payloads, the records of contracted stations and pooled search arrays, which all outlive the next pause too.
Retained versions and the verification queue were not among the frequent ones.

Each pair alternated three times on an idle machine with 32 cores, under routine load with a model update. The second pair also had 300 consoles.

| Replicas on | Leader's pauses: share, %; longest, ms | Requests' p99, ms | CPU s of all replicas in 20 s |
| --- | --- | --- | --- |
| G1 as above (3569b03f) | 6.2, 4.9, 6.1; 33, 31, 36 | 120, 193, 77 | 170, 195, 192 |
| Generational Shenandoah with huge pages, in the same heap | 0.2, 0.2, 0.1; 6, 8, 3 | failed, 281, 116 | 299, 364 (in 24 s), 285 |
| G1 as above, with consoles | 7.2, 10.2, 9.7; 35, 39, 52 | 143, 313, 232 | 244, 299, 297 |
| **G1 with 8 threads, no aging, and more mixed pauses** | 6.7, 6.5, 6.3; 29, 27, 26 | 312, 55, 84 | 294, 270, 283 |

Shenandoah's threads took 0.6 cores of each replica, the optimizing compiler took 1.7 to 2.0 instead of 0.9 to 1.3, and the state thread was busy for 65% of the time instead of 52. The shared machine
was then saturated, so the result may differ on separate hosts, and after the first minutes. To repeat it, replace the collector and heap options by `-XX:+UseShenandoahGC -XX:ShenandoahGCMode=generational
-XX:ConcGCThreads=2 -XX:-ClassUnloading`, with `-Xmx` equal to `-Xms`. We chose it over ZGC because it keeps compressed references, huge pages and the AOT cache.
The three changes to G1 were not timed separately. Compact object headers were not tried: every process that shares the AOT cache would need them.
