# Tests on separate machines

**Problem.** On one machine a killed process keeps its page cache, a proxy delivers held bytes as soon as a partition
heals, and a round trip costs nothing. None of the other tests could therefore find a missing sync or a stalled connection.

All hosts were AMD EPYC virtual machines with JDK 25. Their network was a user-space tunnel that ran on their own cores
and carried at most about 80,000 packets a second from one host, and the hypervisor took up to a core from a busy host.
Tails are therefore pessimistic. Each figure is from one run unless stated otherwise. Current results are in
[scale](../docs/scale.md).

## Retransmission backoff

The first fault run (3c1db44; five replicas, three sites 20 ms apart, 11 network faults and pauses) broke no safety promise,
but missed the 5 s recovery limit three times. TCP retransmits about 0.2, 0.6, 1.4, 3, 6, 13 and 26 s after the first loss,
and a station kept its link through that silence. A second cause added to it: with most stations unknown, one check
took hundreds of milliseconds, and delayed the telemetry that would have made the stations known again.

| Partition | Seconds from healing until all stations are fresh | With both fixes (32cd279) |
| --- | --- | --- |
| Gateways from stations, 15 s | 14.7 | 0.8 |
| Gateways from stations, 7 s | 15.3 | 1.3 |
| Gateways from replicas, 15 s | 7.0 | 0.8 |

Gateways already replaced their connection to a silent leader, so the last row shows the work budget for a command alone.
The other fix was not measured alone. It has three parts, each with a test on `SimulatedWorld.healWithBackoff`:

- A station closes a link after 5 s without a probe.
- A gateway closes its connection to a follower that answers no keep-alive. Otherwise a later failover would depend on it.
- The IEC 104 interrogation timeout is 8 s instead of 10 s. IEC 104 did not run on separate machines.

TCP keep-alive does not apply while data is unacknowledged. `TCP_USER_TIMEOUT` would do, but Java's sockets do not offer it.

**The cost.** A saturated gateway looks like a partition, and the new handshakes add to its load. With 4,200 stations on two
gateways of 2 cores, at 150,000 updates/s, the fewest fresh stations were 3,030 without the probe timeout and 179 with it.
All links returned when the load ended. We kept the timeout: such a gateway is too small either way.

## Other faults

- **Power loss** of the leader, a follower, two replicas, a site and all replicas lost no decision.
- **A power cut of all replicas** at first took 8.1 s from launch to a permit, because the HTTP port opened after the
  warm-up. Serving during the warm-up gave 5.5, 6.1, 7.0 and 8.0 s. In the fastest run, 4.9 s passed before the election.
  With the AOT cache and the warm-up after the recovery (bce12ab), three cuts took 5.0, 3.8 and 4.4 s.
- **A full disk** stopped its replica with a clear message. In one run no write failed during the 14 s of the fault, so it tested nothing; a longer fault on the same build stopped the replica after 15 s.
- **A leader that reached its followers but no gateway** stayed the leader, with all stations unknown, for the whole
  partition. It now hands over, and the longest time without a permit was 1.3 s.
- **A wall clock five days ahead** for 8 s left those decisions at the top of the list. Lists are now in log order.
- **A destroyed leader host** was replaced under load. The new one copied 84,000 decisions, and was ready 17 s after launch.
- **Failover between sites** needs five sequential round trips after the timeout: pre-vote, vote, two commits and the request.
  At 20 ms, five cut-offs of the leader delayed 12 of 10,780 answers beyond 250 ms, to at most 347 ms. With fewer round trips
  (bce12ab), six of seven takeovers took 70 to 115 ms from the timeout. In the seventh, a second candidate deposed the
  winner, and 8 of 14,637 answers took up to 316 ms. After the fix a74e6d8, 12 takeovers needed one term each, and the slowest
  of 50,128 answers took 182 ms.

## The deployment guide

We followed it on a Java runtime without development tools, as an unprivileged user. The hosts did not run systemd, so
the units only passed `systemd-analyze verify`, and a shell loop restarted the processes. The guide's `init` command failed
with `--simulator`, which added `admin1` a second time. The guide also left a token readable by all users, and did not say how
to connect the command line or wait for a gateway. A backup of 84,000 decisions took 6 s and 22 MB, and its restore 11 s.

## Tenfold

| Commit | Gateways | p50, p99, max (ms) | Finding |
| --- | --- | --- | --- |
| 3c1db44 | 4, then 2 | collapsed | Stale stations made conflict checks take seconds, which kept the stations stale. The watchdog stopped two leaders in turn |
| a35294f | 8 | 14, 396, 0.5% shed | One work budget covers the whole command. The stations also moved from two hosts to eight |
| 32cd279 | 8 | 12, 69, 275 | G1, and cheaper watermarks and permit polls |
| 12a30d1 | 8 | 7.1, 44, 124 | A resent command is encoded once, not for each gateway. That work had 18% of the samples in the state thread's busiest intervals. The commits in between changed the checks too |
| 851d9a6 | 8 | 6.3, 21, 63 | Little changed since the previous row, so the difference shows the spread between runs |
| 851d9a6 | 4 | 18, 6.4% shed | The gateways' hosts were saturated, and some stations became stale |

We wrongly blamed the gateways for the first stale stations: eight gateways did no better than two.
The tunnels of the two station hosts were saturated, with a round trip of 46 ms. With eight station hosts, ingest grew with
the gateways.

On 32cd279, one run killed the leader, rebuilt it from an empty disk in 21 s, and killed a gateway. The longest gap was
125 ms, and 0.6% of the commands were shed. Starting a flight recording on a leader with a 50 ms timeout caused an election.

| Commit | Highest rate with 2, 4 and 8 gateways at which each 1 s sample had all stations fresh (M updates/s) |
| --- | --- |
| before release 1.0.0 | none, 1.5, 12 (the highest step) |
| bce12ab: probes carry the TCP acknowledgement, half the watermarks | 0.15, 6, 12 (the highest step) |
| e378381: native epoll, on other hosts | 0.15, 6, 20 (the simulator's limit) |

The loss counter is stricter than samples: on e378381 it showed 31 and 8 short losses at the rates for 2 and 4 gateways.
Latency hides a saturated gateway too. With four, every answer came within 250 ms, yet up to half of the dispatched commands moved no device.

## Tenfold for more than ten minutes

Runs of 80 s had hidden two defects of release 1.0.0, which a run of 33 minutes showed.

- **Two elections, in minutes 11 and 14.** The leader's G1 Remark pauses took 416 and 686 ms, against 4 to 40 ms otherwise.
  We first suspected the marking of a long linked list. The log showed the heap growing in those two pauses
  (`1960M->1732M(2628M)`): marking had started with the heap nearly full, `MinHeapFreeRatio` then expanded it, and
  `AlwaysPreTouch` touched 500 MB within the pause. With only `MinHeapFreeRatio=0`, set in the running processes, the next 14
  minutes had no pause over 38 ms. With the fixed heap of [jvm-options](jvm-options.md), 15 minutes had none over 40 ms.
- **0.4% of the commands got 429**, in bursts. Held permits expire and are renewed in a wave of 30 s, so decisions swing
  between 1,050 and 2,200 a second. At the peak the state thread saturated, and the client's retries added up to 750
  replays a second to it. On de61565, which answers retries on other threads, none of 945,505 commands and dispatches failed.
  That commit also had another socket layer, so the gain is not isolated.

The full hour on e378381 had no election, but **the heap still grew**. In minute 56 a follower paused for 492 ms:
`Pause Young (Concurrent Start) (G1 Humongous Allocation) 1385M->1148M(2576M)`. The heap was just at the marking threshold,
where humongous allocations caused pauses 4 ms apart. These probably exceeded `GCTimeRatio`, G1's other reason to
expand. [jvm-options](jvm-options.md#a-heap-of-fixed-size) has the fix.

## A storm after a quiet period

On 3c1db44, with all seven processes on 4 cores, the first storm after a quiet hour had answers of up to 4.2 s. After only a
quiet minute they took up to 1.3 s, so much of the delay came from cold code in all processes, the client included, that competed
for the cores. On 851d9a6 the same quiet minute gave at most 209 ms, and 28 quiet minutes on separate hosts 74 ms.
An idle cluster wrote about 350 MB an hour on each replica.

On release 1.0.0, with everything on 8 cores, a full hour gave answers of up to 2.0 s. We suspected that HotSpot unloads the
warm-up's compiled code. On 740eedb we forced that with `NmethodSweepActivity=200` and seven marking cycles, which left 2,075
of 11,200 compiled methods. The slowest answer was then 49 ms, against 48 to 114 ms with `-XX:-UseCodeCacheFlushing`, so we
did not add that option. On e378381 the full hour gave 134 ms. In between came the AOT cache, idle checks, fewer compiler
threads and cheaper retries; we did not isolate which one helped.

## Three sites with 2.0.0

Five replicas and two gateways have 4 cores each, with a round trip of 20 ms between sites. Versions 2.0.0 and 1.0.0 ran at the same time, under
`TimelineBenchmark` and the routine load. The results predate the proof kernel, except the station restart.

| Fault | Target | Result | 1.0.0 |
| --- | --- | --- | --- |
| The leader can send but not receive, 30 times: slowest answer | 250 | 177 | 294 |
| A site is lost, with 2% packet loss between sites: slowest answer | 250 | 208, in 30 failovers | 311, in 25 |
| The leader is cut from both gateways, 3 times: stations that turn unknown | none | none | all |
| All stations restart and are down for 1.5 s, 5 and 10 times: slowest answer | 100 | **89 to 318**: conflict checks | 47 to 137 |
| One user replays 256 event streams slowly: slowest answer; elections | 250 | 91; none | 220; one |

## Figures before the cheaper conflict checks

Times are in milliseconds, and bold figures miss a target.

### 420 stations

Three replicas have 8 cores each, and the load generator 4. The gateways and the field share two hosts of 8 cores. No request failed.

    interlock bench --cluster cluster.json --warm-up 20 --duration 30

| Load | Commit | p99 | Maximum | p99 relative to an empty entry |
| --- | --- | --- | --- | --- |
| Routine; the target is 1.2 times an empty entry | `17001c0` | 19 | 110 | 1.09 |
| Beside 60 consoles (`ConsoleBenchmark`), on other hosts | before `a4b5528` | 24 / 24 | 69 / 57 | 1.15 / 0.94 |
| `--scenario blackout,degraded`; the same target | `17001c0` | 23 | 53 | **1.45** |
| `--scenario restoration`; the targets are 10 and 50 | `b5ac657` / `17001c0` | **18 / 22** | **152** / 47 | 1.59 / 1.78 |
| The same with `--silent 50 --permits 1000 --holds 5000` | `b5ac657` | **80** | **263** | 1.72 |
| The restoration on replicas with 2 cores, which used at most 691 MiB | `b5ac657` | **29** | **66** | 1.47 |

With `--command-rate 8000 --ramp-up 25 --warm-up 45 --duration 20`, the leader makes **2,378** decisions a second, against a target of
20,000, and sheds the rest. Dispatches then have a p99 of 32, and none fails.

### Large grids

The hosts are the same, with 4,200 stations, eight gateways and `daeb5ee`. Each run includes a model activation and a leader kill.

    interlock bench --cluster cluster.json --update-rate 1500000 --command-rate 600 --warm-up 30 --duration 60 --seed 321

That is the tenfold load. The routine work adds `--held-permits 10000`, and the restoration `--scenario restoration --holds 5000 --tags 10000`.
The targets are a p99 of 25 and a maximum of 250. **Both loads overload the leader's state thread.** Version 1.0.0 ran the routine one for
an hour, without an activation or a kill, with p99 30 and no failure.

| Work | Failed commands | Failed dispatches and emergency requests | p99 of dispatches | Longest gap |
| --- | --- | --- | --- | --- |
| Routine | **39%** | 0 of 16,349 | 226 | 276 |
| Restoration | **31%** | 1 of 20,719 | 1,524 | 381 |
| Restoration with `--command-rate 300` | 1.6%, at the activation and the kill | 0 of 11,869 | 221 | 175 |

Apart from the 5 to 10 s after those events, the full restoration's dispatches and emergency requests have a p99 of 51 to 243. No run had an accident
or a verification mismatch.

## After the concurrent checks

**Questions.** On one machine with 32 cores, the large size with 300 consoles saturates the host, and 12,600 stations do not fit. So that machine cannot say:

1. What are the slowest answers of the large restoration, also with consoles, bursts and a model update, when each replica has its own 8 cores?
2. What does a failed leader cost there, and how does 4.0.0 do on the same hosts?
3. Does three times the large size answer routine load in time, and survive a model update?

The smallest cluster for that has eight hosts of 8 cores: three replicas, two gateways, two for the field, and one for the load.

Each row is one run of 5b720b95, at 600 commands a second on one generated grid (seed 9207) without wind farms or auto-reclose. A failed request counts as 10 s. The limit was 8.6 to 9.9 ms:
6.1 to 7.3 for the client's round trip, 1.7 between replicas, and a sync of 0.8. No run had a verification mismatch, or an accident other than one by a trip after its dispatch.

| Case | Holds | p50; p99; maximum | Failed; undecided | Leader: cores; state thread computing, waiting for a core, % |
| --- | --- | --- | --- | --- |
| Restoration, 25 s | 5,000 | 18; 53; 230 | 0; 0 of 24,606 | 4.0; 28, 14 |
| With five leader faults in 75 s | 500 | 32; failed | **2,033** (2.8%); 22 of 73,219 | 4.9; 22, 26 |
| The same on 4.0.0 | 500 | 186; failed | 19,569 (31%); 58 of 62,319 | |
| With four bursts, a model update and 300 consoles, 40 s | 500 | 91; failed | **6,114** (16%); 12 of 38,990, and 84% of the bursts' commands | 6.5; 27, **42** |

1. **Without a fault, single checks are the tail.** In all eight peaks, `searching` took 91 to 183 ms. With everything at once, the leader's host runs out of cores: workers used 2.1, the compiler 0.7, background work 0.6 and queries 0.4.
   The proposal took 16 s, and event streams failed 396 times.
2. **A failed leader still costs seconds.** A probe's slowest answers were 2,977 and 1,941 ms after the pauses, 1,392 and 1,311 with a slow leader, and 1,764 after the kill. Each fault caused one election.
   The slowest requests spent that time in earlier attempts and in the successor's queue, and 11% of the probe's requests outside the 6 s after a fault failed too. A first run, whose faults fell into the
   benchmark's set-up by mistake, shows the takeover without the commands: 43 to 54 ms for the pauses and slow leaders, and 116 and 188 for the kills. **So the load after the election is the cost.** Replicas averaged 4.2 of their 8 cores,
   so a backlog drains slowly; a resumed or restarted replica also competes for the leader. Neither was traced. The two versions ran once each, not alternately.
3. **Not answered.** At 12,600 stations only 1,850 were fresh, links were reset, and the benchmark did not finish in 200 s. Both field hosts were saturated, and the replicas were busy too. It needs more hosts for the field and the gateways.

The restoration's set-up took about 160 s, most of it in `Restoration.setPositions`, because of [the simulator's searches](replica-cpu-time.md#changes). Start faults when `interlock_permits_outstanding` rises, not when the benchmark prints that it runs.

## After the cheaper checks

**Questions.** The [runs around a takeover](takeover-under-load.md) used unfinished code and a tenth of the updates, and only they showed the [extra preemption](bugs/verified-extra-preemption.md), whose history was lost.

1. Does that mismatch recur on the final code, and what does its history show?
2. What are the large size's slowest answers now, with 8 cores for each replica: without a fault, through leader faults, and with bursts, a model update and consoles?

The cluster is the same as above: eight hosts of 8 cores.

Each row is one run of 7148b775 on the grid of seed 9207, with wind farms and auto-reclose, 1,500,000 updates and 600 commands a second, 5,000 holds and 10,000 tags, after a warm-up of 30 s.
A leader was paused, slowed or killed every 14 s. The limit was 5.3 to 6.7 ms. The scenario has 840 stale stations.

| Case | Answered: p50; p99; maximum | Failed; undecided | Slowest in the 7 s after each fault | Stale stations | Time that the hypervisor withheld from the replicas; from the worst other host, % |
| --- | --- | --- | --- | --- | --- |
| Six faults in 90 s, seed 9207 | 13; 220; 2,806 | 885 (1.0%); 3 | 362; **2,806**; 236; 478; 327; 600 | 898 | 4 to 11; 33 |
| The same, seed 6208 | 20; 830; 3,022, failed requests included | 2,324 (2.7%); 21 | 296; 261; 2,532; 990; 2,170; 3,022 | 1,367 | 5 to 10; 37 |
| Five bursts of load shedding, a model update and 300 consoles in 45 s, seed 6209 | 85; 1,428; 7,668 | 8,657 (**22%**); 13, and 71% of the bursts' commands | No fault, but two elections | 1,230 | 8 to 33; 38 |

1. **The mismatch did not recur,** in about 210,000 requests, so it is still not traced. There was no accident.
2. **With the same faults, ffc960ef had [failed 14.7%](takeover-under-load.md#on-separate-hosts),** on other hosts. In the first row, no request outside those 7 s failed, their p99 was 110, and the slowest three were single searches of 424 to 470.
   All failures followed one kill, whose successor had not led before. For 2 s its workers got 2 to 3.5 cores and waited for about as many. The compiler took 1 to 2, **and the collector's pauses and refinement 1 to 2.**
   That share is new to us. The young generation is promoted at once, so each later store into such an object is a card to refine; we suspect that, and did not test it.
3. The other two rows show the hosts as much as the service: 400 to 500 further stations were stale, which makes checks dearer. They also show that nothing is in reserve for that.

The cluster ran for 14 minutes.

## The large size at three sites

**Question.** It [failed 8% of its requests](takeover-under-load.md) through leader faults before the [work on reserve capacity](reserve-capacity.md). What does a failed leader cost there now?
Five replicas of 8 cores do not fit on one machine. The smallest cluster has ten hosts of 8 cores: five replicas, two gateways, two for the field, and one for the load.

One run of ca5de27a with the longer passes: 20 ms between the sites, seed 7717, no wind farms, 500 holds, 10,000 tags, 90 s after a warm-up of 25 s. The limit was 23 ms. The hypervisor withheld 0 to 19% of the replicas' time.

| | Requests | p50; p99; maximum | Failed; undecided |
| --- | --- | --- | --- |
| All | 90,635 | 37; 413; 1,800 | 113 (0.12%); 9 |
| Outside the 7 s after each fault | 48,388 | 34; 103; 335 | 0; 3 |

The slowest answers were 173 and 1,739 after the kills, 181 and 368 after the pauses, and 611 and 1,800 with a slow leader. All failures followed the second slow leader. The target of 200 held for two faults of six; the long ones were not traced.
There was no mismatch, and one accident by a trip after the dispatch. The cluster ran for 4 minutes.
