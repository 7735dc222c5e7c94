# Reserve capacity of a replica with 8 cores

**Problem.** On [separate hosts](separate-machines.md#after-the-cheaper-checks), six leader faults failed 1.0 to 2.7% of the large restoration's requests, and bursts with a model update and consoles 22%.
One machine with 32 cores does not reproduce the first, and is saturated by the second.

**Questions for separate machines.** The smallest cluster has eight hosts of 8 cores: three replicas, two gateways, two for the field, and one for the load.

1. What do a first-time leader's threads run in its first seconds, and which code is deoptimized?
2. What do operators' requests wait for beside bursts, a model update and consoles, on the replicas and on the load generator's host?
3. What do compiled code without speculation, an idle-class compiler, later marking and smaller gateway batches gain there? A shared machine counts the deoptimizations, but is too busy to time them.
4. The field's hosts lost up to half of their time in those runs, which hid the answer. What is it with the field and the gateways on one host, and which collector settings suit a model update? That takes five hosts; two such groups run the variants in opposite order.

Times are in ms. All runs have 4,200 stations with wind farms, 600 commands a second, 5,000 holds and 10,000 tags, and the seed 9207 unless stated otherwise. *Steal* is the time that the hypervisor withheld.

## What requests waited for (4df17610)

One run of each case, with flight recordings, on hosts with 1 to 11% of steal. No operator's request failed in either, so **the earlier failures needed a slow host.**

| Case | Slowest | Cause | Change |
| --- | --- | --- | --- |
| A first-time leader; one that had led | 551; 110 | For 200 ms the state thread applied the gateways' first batches, of 4,096 reports each. It passes at most 18 checks to the workers between two batches, so they got 1 core | Batches of 512 reports, and 36 waiting checks. The workers then got 2.5 to 3 cores at once |
| | | The optimizing compiler took 2 cores for seconds. A takeover on one machine deoptimized 101 and 118 times | [No speculation](#speculation) |
| | | 20 requests were shed after 200 ms, and returned at the end of the queue | The limit is 1 s in a leader's first 2 s |
| Operators beside a burst | p99 212 to 261 | 56% of their answers over 100 waited in the leader's queue. The urgent burst took 16 turns ahead of each newly arrived user, always held a worker, and filled all 18 slots. Its long checks came before all short ones | One turn in each round, also at the workers; half of the slots; one worker for its long checks while others have a backlog |
| Operators during the model's proposal | 462 | **The load generator's host,** which lost 3.1 to 3.8 of its 8 cores in those seconds. The requests reached the leader up to 400 late | None |
| After the activation | | The heap kept the replaced model for good: 1.8 GB against a marking threshold of 1.4. A follower then marked without end, with mixed pauses of 20 on average and up to 38 | The model is freed |
| Single checks | 819 | Searches | [Cheaper searches](contracted-searches.md) |

Only the speculation was timed alone. 44% of the bursts' own commands failed: 3,000 checks in a second need more cores than are free.

**What fails requests.** Two runs with the first changes, and without speculation, failed 2.6 and 16%; the record of a third was lost. Their field hosts had 20 to 50% of steal, so hundreds of further stations kept turning stale and fresh. The checks of under 10 ms, nine in ten,
still took one core. The others took 4 to 5 instead of 1 to 2, and many were openings and dispatches, which come first. The workers get 4.2 to 4.5 cores of a saturated host, so the commands starved for seconds.
A successor with 30 to 50% of steal does the same: one later run failed 17% so.

## Speculation

The optimizing compiler omits branches that have not run, and a follower runs other branches than a leader. `PerMethodTrapLimit=0` with `PerBytecodeTrapLimit=0` turns that off. Each row has two runs with four pauses of the leader,
at a tenth of the updates. Steal was 1 to 31%, so the latencies of these runs resolve nothing. With 0, one run had the slow successors.

| Both limits | The successor's first second: optimizing compiler, CPU ms, median (range) | First-tier compiler | State thread | Workers before the faults, cores | Replay of `tenfold-auto-reclose`: mean check; compiler, s |
| --- | --- | --- | --- | --- | --- |
| Default | 1,000 (580 to 1,760) | 39 | 357 | 1.19 | 2.40; 28 |
| 1 | 830 (120 to 1,260) | 32 | 356 | 1.29 | |
| **0** | **290** (90 to 1,150) | 15 | 319 | 1.29 | 2.68; 21 |
| 0, and less inlining | | | | | 2.80; 15 |

With 0, a takeover on one machine deoptimized 3 times. **The price is a tenth of the checks' speed,** also in an overload: beside bursts the leader's workers used 2.2 cores instead of 1.9, on another host.
We chose it because a takeover is the case that must not be slow, and needs the core most. Remove both options from `replica.jvm` to get the throughput back.

## Rejected, and wrong guesses

| Option | Result |
| --- | --- |
| `MaxTenuringThreshold=0` as the cause of the refinement | Refinement averaged 0.1 to 0.2 cores. With 2, a follower promoted as much, 4.2 regions in each pause. The large share of the collector after a takeover was a phase of mixed pauses that happened to coincide with it |
| Marking from 65% of the heap | The heap filled during a model update, and grew in pauses of 77 to 175 |
| Mixed collections only of regions that are at most 40% live | The leader's mixed pauses took 11.3 and 11.1, against 11.7 |
| The optimizing compiler under `SCHED_IDLE` | It still took up to 1.6 cores while workers waited |
| The [collector pause of 3 s](time-breakdown.md#old-ffc960ef-against-new-b4de9887) | Probably the fault itself: we saw one of 3,006 in a run that stopped the leader for 3,000 |

One run counted an accident: a close out of phase, by a trip 2 ms before the drive started. A commit alone took longer than that. Its log was not kept.

## The release's figures

**Questions.** With 8 cores for each replica, and the unused seed 7717: what do leader faults cost against 4.0.0, what does the combined case cost, and does three times the large size answer routine load?
The last needs 14 hosts, with four gateways and six for the field. The others get the ten of them with the least steal, four for the field, because two had no slack.

The hosts were AMD EPYC machines without AVX-512. Each run had 25 s of warm-up, 600 commands a second, 10,000 tags, and 1,500,000 updates a second less those of the 820 silent stations. The models have no values for loading.
Every 14 s the leader was paused for 3 s, killed, or slowed to a tenth. The *limit* is the measured round trips of the client and the peers, plus a sync. A fault's cell is its slowest answer in the next 7 s.

The first six rows alternated, on a grid without wind farms and with 500 holds, which 4.0.0 needs. *Final* is ca5de27a with the [longer passes](#passes-in-a-takeover).

| Run | Limit | p50; p90; p99; maximum | Failed; undecided | Paused | Killed | Slow | Steal, %: replicas; worst other host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4.0.0 | | 48; -; failed | **13.7%**; 42 | 3,079 | 3,393 | 10,424 | 0-1; 22 |
| 24b012eb | 5.4 | 13; 31; 139; 622 | 0; 2 | 124 | 207 | 622 | 0-2; 26 |
| 4.0.0 | | 53; -; failed | **13.1%**; 24 | 5,027 | 3,231 | 10,217 | 0-3; 13 |
| 24b012eb | 6.2 | 10; 22; 117; 751 | 0; 2 | 178 | 199 | 750 | 1-3; 3 |
| 4.0.0 | | 26; -; failed | **10.9%**; 21 | 4,934 | 2,318 | 8,396 | 0; 4 |
| 24b012eb | 5.0 | 17; 40; 178; 719 | 0; 1 | 221 | 207 | 719 | 0-2; 27 |
| Final, the same case | 5.0 | 10; 33; 105; 255 | 0; 4 of 46,722 | 255 | 222 | 175 | 0; 4 |
| Final, wind farms and 5,000 holds, six faults | 4.9 | 15; 39; 229; 721 | 0; 16 of 85,927 | 303; 183 | 236; 152 | 518; 721 | 0-4; 17 |
| Final, that grid with four bursts of load shedding, a model update and 300 consoles | 4.7 | 36; 182; 484; 747 | 0; 0 of 39,095. **36% of the bursts' commands** | | | | 0-1; 5 |
| 132e6c04, 12,600 stations, routine load of 1,800 commands and 4,500,000 updates a second | 5.0 | failed | **76%**; 7 | | | | 0-1; 21 |

No run had a verification mismatch. Two runs of 24b012eb and one of 4.0.0 each had an accident by a trip or reclosure at least 1.5 s after the command had reached its drive.
Requests that met the first half second of a pause or kill took 88 to 178 without wind farms, and 123 to 303 with them.

| p50 / p90 / p99 / maximum | 24b012eb, second run | Final, six faults | Final, combined |
| --- | --- | --- | --- |
| client, with the network and earlier attempts | 2.6 / 6 / 19 / 266 | 4.5 / 16 / 67 / 527 | 8.3 / **106** / **326** / 606 |
| queued | 0.5 / 3 / 38 / **701** | 0.5 / 4 / 37 / 501 | 2.8 / 26 / 126 / 430 |
| searching | 0.7 / 3 / 20 / 191 | 0.7 / 5 / 29 / 332 | 0.7 / 7 / 45 / 307 |
| replicating | 3.3 / 6 / 13 / 31 | 3.3 / 7 / 20 / 466 | 4.9 / 11 / 30 / 251 |
| Leader's state thread: computing, system calls, waiting for a core, % | 20, 5, 12 | 14, 4, 9 | 23, 4, 26 |
| Leader: cores; on disk, %; paused by the collector, % | 3.4; 52; 3.4 | 3.2; 42; 2.9 | 5.4; 37; 5.9 |
| The longest phase of the slowest 1% | queued 76% | client 39%, replying 26%, queued 24% | client 99% |

The combined run had one election without a fault. 0.4% of its reads failed, and streams failed 175 times and were silent for up to 6.7 s. Its heap fell to 1.5 GB after the update.

### Passes in a takeover

After a slow leader, the successor in the first run of 24b012eb answered 20 to 54 requests in each 50 ms, and its workers used about one core. A pass ended after 32 steps, and the two gateways' next batches then took their turn.
Each request needs two steps, and its copies up to three more. In a leader's first 2 s, a pass now has 128 steps and twice the telemetry's time. The two fault runs with it do not show its gain: the slow leaders cost 175, 518 and 721.
It has no test of its own, because simulated time stands still while the state thread works.

## What stands in the way

The median is two to three times the limit. No failure met the target of 100 in its whole 7 s.

1. **A slow leader was replaced after 200 to 290** in the three traced trials. One follower suspected it after 30 in two of them, but the other's timeout exceeded its gaps of 27, which add up slowly. The backlog then took 400 to drain.
2. **Single searches** of 190 to 330, with or without a fault.
3. **A burst** of 3,000 checks needs more cores than are free, so its own commands are shed.
4. **The time outside the replica in the combined case is not traced.** Its median rose from 3 to 20-155 between the second burst and the activation, with 1% of steal on the load's host. Polls of the leader on other connections slowed too,
   and those of the followers less. Streams carried 38 MB/s through the hosts' tunnels, which commands share. Steal, the cause in the first run, is therefore not the only one.
5. **Stations that keep turning stale overload a replica.** At 12,600 stations the tunnel of the one gateway host that we inspected used a whole core, and on average 6,000 stations were stale. Moving the contexts between versions then took 45% of a follower's
   workers. That run says nothing about routine load on a real network, and the model update was not tried at that size.

The cold start and the standard size on 4 cores were not measured again.
[Mixed bursts at 420 stations](../docs/performance.md) were slow on 132e6c04, and we did not compare them with 4df17610, so the changes here remain suspects. By reading, the rule of one worker rarely applies there: it needs a waiting check of other users for each worker.
