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
