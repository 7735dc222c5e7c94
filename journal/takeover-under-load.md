# The successor's first seconds under load

**Problem.** At 4,200 stations [a takeover cost 1.3 to 3 s](separate-machines.md#after-the-concurrent-checks), although the election took about 50 ms. Nobody had traced it.

**Questions for separate machines.** On one machine with 32 cores, the large restoration saturates the host, so a successor competes with the load generator and the field.

1. With 8 cores for each replica, where do the requests of a successor's first seconds wait, and what do its threads run?
2. What do the fixes gain there, and what does a failure cost at three sites?

The smallest cluster for the first has eight hosts of 8 cores: three replicas, two gateways, two for the field, and one for the load. Three sites need two more replicas.

**Method.** `bench --timeline` joined every request with its traces. We also sampled each replica's threads every 100 ms, and took flight recordings with deoptimizations.
The grid (seed 9207) has wind farms and auto-reclose, 600 commands a second, 5,000 holds and 10,000 tags. Faults were 10 or 12 s apart, and a killed replica restarted after 3 s. Times are in ms.

## What the timeline showed (ffc960ef)

| After a kill | |
| --- | --- |
| 33 to 40 | The followers suspect the leader |
| 48 | Elected |
| 67 | The state thread has started the term |
| Until 2,900 | Requests wait in the leader's queue. At first, a third to a half fail with status 429 |

**It is capacity.** The checks took 1.7 to 2.9 cores before the fault. The successor's workers got 2.5 to 4, and waited for as many again, because the optimizing compiler took 1.3 to 2.5 cores for seconds,
and the first alarm scan up to one. With so little reserve, the backlog of 70 ms grew while the code was cold. The same leader also failed requests without any fault.

| Suspect | Finding |
| --- | --- |
| Resent telemetry | No snapshots. But the links and watermarks of all stations arrive at once, in code that no follower runs: half of the state thread's samples in the first 1.5 s |
| Log time | It never jumped |
| Cold checks, lagging contexts | No: the workers' profile equaled a follower's. Few of the 178 deoptimizations in 1.5 s were on workers |
| Retries | A shed request returned through a follower, and 50 ms later directly too, so it had two or three entries in the queue. The client now repeats it only at the leader; that was not timed alone |
| A restarted follower | The worst case; see below |
| Collector | **Full collections** of 75 to 170 ms at either size, up to 30 s after a start. With `-XX:-ClassUnloadingWithConcurrentMark`, G1 answers each growth of the metaspace with one |

## A follower that has just restarted

With three replicas, it is needed for the next election. In one trial 74% of the requests of 7 s failed.

| Flaw | Cost | Change |
| --- | --- | --- |
| During its warm-up it has the extended timeout | 173 instead of 40 until the election; at 420 stations, a slow leader kept its term for 700 | It seconds the other follower's suspicion |
| It stayed suspect until it had *applied* its boot entry, behind a replay of 8 s | No election for 1.6 s | The entry need only be committed in its log, once its snapshot is installed |
| It then won, with a state that lagged and cold code | 1.4 s until it led, and 9 s of shedding | A winner that has just started hands over to a voter that has run longer |
| Its synthetic warm-up ran beside the real load | 41 s on a third of a core | Verified decisions count toward its end: 8 s in the next run |

## At 420 stations

An idle AMD EPYC virtual machine with 32 cores, four for each replica. Cells are the slowest request of each trial's takeover.

    scripts/hard-traffic standard pauses+slowdowns+restarts --trials 2 --replica-cores 4 --warm-up 15 --seed 5301 \
        --pause-leader-after 1,7,30 --slow-leader-after 13,36 --restart-leader-after 21,44

The first two columns alternated three times, with three seeds. The last has two runs of one seed. A search of over 100 hid the trials marked with a dash.

| One site | 3397c5e1 | The restarted follower's changes (05807de1) | Also no full collections, and a slow period as one gap (3a20e5b0, 193075de) |
| --- | --- | --- | --- |
| Paused | 19 to 38 | 20 to 45 | 16 to 37 |
| Killed | 21 to 60 | 26 to 49 | 22 to 39 |
| Paused 6 s after a follower's restart | 108, 84, 113 | 90, -, 98 | 53, 39 |
| Slow, 12 s after it | 58, 101, 98 | 30, -, 30 | 42, 37 |
| The only follower's full collection, during that pause | 126, 101, 98 | 107, 93, 103 | none |

The first slow leader of a run cost 19 to 33, and in the last column 77 and 90. The 90 was a search; the 77 came 4.8 s after the takeover, and has no trace. Searches alone took up to 335.
These are fewer than ten trials of each kind, and one exceeded 50.

Five replicas at three sites ran twice without loss and twice with 1%, on the last two commits. No request failed, and each run had 10 or 11 elections, for six faults and ten stalls of 100.

| Three sites | Paused, also the successor 1 s later, or 5 s after a restart | Site cut off, and back | Slow | Stalls | Killed, and back |
| --- | --- | --- | --- | --- | --- |
| No loss | 86 to 110 | 96, 119 | 106, 116 | 115, 122 | 111, 97 |
| 1% loss | 111 to 138 | 127, **156** | 129, 128 | 119, 119 | 80, 68 |

With loss, the followers suspected the leader up to 30 later.

## On separate hosts

Each row is one run. The hypervisor withheld 2 to 18% of the replicas' hosts on average, and up to 40% for seconds, so the rows show no change's own gain. The later ones have 150,000 updates a second,
to spare the field's hosts, and the cheaper checks of the same day, some of which had not landed.

| Build | Paused | Killed | Slow | Failed, % | Elections without a fault |
| --- | --- | --- | --- | --- | --- |
| ffc960ef | 3,766; 10,537 | 3,300; 1,340 | 3,471; 10,520 | 14.7 | 0 |
| The changes above, and cheaper checks | 683; 1,995 | 308 | 346 | 0.5 | 0 |
| With `leaderTimeoutMs` 50, and the compiler under `SCHED_IDLE` | 4,720; 2,977 | 4,720 | 999 | 1.0 | **about 9** |
| As the second row, with gateway batches of 512 items instead of 4,096 | 3,023; 424 | 388 | 650 | 1.0 | 0 |
| The same, five replicas at three sites, 500 holds | 5,061; with the successor too, 5,546 | 5,134 | 1,669 | 8.0 | 0 |

The cells are the slowest request of the 7 s after the fault. The long pauses of the second and fourth row came 7 s after a restart, and their successors had not led before; in the fourth, a successor that had led took 125 for its first half second.
Without any fault, single searches took up to 440. At three sites a successor led after 106 to 220, three of its hosts lost 10 to 40% of their time, and hundreds of further stations were stale.

Two further runs failed 25 and 14% of their requests, and say nothing about takeovers: one field host lost up to 56% of its time, and all its stations were stale. They do show that **2,500 stale stations overload a leader with 8 cores.**

**Rejected, and wrong guesses.**

- The shorter timeout flapped on these hosts. The idle priority gave the workers more of the cores, but no visibly shorter backlog, and a preempted compiler can hold a lock of the JVM.
- Smaller batches should let requests pass the telemetry, but the run did not show it.
- A warm-up with two gateways and plain watermarks (193075de, reverted) should have spared the telemetry filter its deoptimizations. Three alternating runs at 420 stations had 15, 27 and 25 of them without it, and 26, 18 and 19 with it.
- At first any follower seconded a suspicion, and a period of slowness taught no timeout at all. In the third row, one follower on a busy host then suspected the leader many times a second, and the other
  agreed. Now only a follower without a timeout of its own seconds, and a period of slowness counts as one gap.
- The handover of a starved leader was our first suspect for elections without a fault. It fired once in these seven runs, on a host that lost 45% of its time. `interlock_elections_total` now names each cause.
  The full collections are a likelier cause, but that earlier run cannot tell.

## What stands in the way at the large size

The limit is about 30: a suspicion timeout of 24 above the collector's pauses, two round trips and a sync. The best trial took 125, and the target of 100 is missed.

1. **A first-time leader's state thread.** For half a second it ran or waited for a core 80 to 100% of the time, while the workers used one or two cores of six. Followers could run the telemetry filter on the
   reports that they apply. That was not built.
2. **The backlog drains at the capacity less the load.** 100 ms of backlog in 50 ms needs three times the load's cores, and the checks alone take 1.4 to 2.5 of 8, beside 2 for the compiler.
3. **Single searches** of 100 to 440.
4. **A slow leader is replaced after 160 to 290,** because its gaps of 27 are below the timeout, and add up in ticks of 4.
5. Starting the term usually takes 8 to 27 on the state thread, which walks all stations twice.
