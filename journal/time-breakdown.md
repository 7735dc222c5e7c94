# Where the time goes

**Method.** `scripts/hard-traffic SIZE CASE --seed 7101` on an idle AMD EPYC virtual machine with 32 cores, shared by three replicas, two gateways, the field and the load.
Each case ran **once,** for 20 s after a warm-up of 10 s (standard) or 15 s (large), so differences below a factor of two may be noise. The large size has 4,200 stations, 1,500,000 updates and
600 commands a second, 5,000 holds, 10,000 tags and 300 consoles. [Performance](../docs/performance.md#where-the-time-goes) defines the phases. Times are in ms.
No run had a verification mismatch, or an accident other than one by a trip after its dispatch.

**The limit** is the client's round trip, one round trip between replicas and one sync, each measured after the load: 0.45-1.3, 0.27-0.46 and 0.33-0.48, or **1.1 to 2.1** in all.
An empty entry without load had a p50 of 1.4 to 3.5, and a p99 of 2.5 to 11 (once 32).

## Before the redesigns (72447be2)

This is 4.0.0 with the hold's baseline, the module split and the trace. Percentiles are those of the operators' answered requests, beside any burst.

| Case | p50; p90; p99; p99.9; maximum | Failed; undecided | Longest phase of the slowest 1% | State thread: computing, system calls, waiting for a core, % | Leader: on disk; paused by the collector, % | CPU s of all replicas; leader's MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Standard restoration | 3.7; 5.7; 12; 21; 29 | 0; 0 | deciding 32%, queued 21% | 8, 2, 6 | 15; 0.3 | 53; 851 |
| reclosing | 3.5; 15; **88**; 180; **190** | 0; **1** | searching 100% | 21, 2, 6 | 14; 0.4 | 56; 839 |
| silence | 2.8; 4.5; 8.8; 17; 17 | 0; 0 | deciding 33%, queued 22% | 6, 2, 5 | 12; 0.1 | 39; 859 |
| shedding | 2.4; 4.4; 10; 15; 21 | 0; 0 | queued 26%, client 26% | 10, 3, 6 | 16; 0.4 | 54; 861 |
| mixed | 3.4; 7.4; 17; 41; 42 | 0; 0 | replicating 35%, client 30% | 14, 3, 5 | 18; 0.5 | 71; 875 |
| hot | 2.8; 4.2; 9.1; 18; 33 | 0; 0 | replicating 65% | 7, 3, 7 | 12; 0.2 | 36; 831 |
| update | 2.4; 4.0; 10; 15; 36 | 0; 0 | replicating 52% | 6, 3, 7 | 12; 0.3 | 46; 850 |
| consoles | 2.8; 5.1; 9.6; 16; 18 | 0; 0 | replicating 35%, client 30% | 6, 3, 9 | 13; 0.5 | 63; 853 |
| faults | 4.5; 14; 77; 126; **127** | 0; 0 | queued 47%; 16% in an election | 7, 2, 6 | 15; 0.4 | 77; 850 |
| radial | 3.0; 5.3; 11; 14; 14 | 0; 0 | replicating 37% | 8, 3, 8 | 16; 1.6 | 55; 1,246 |
| Large restoration | 10; 33; 194; 522; 718 | 0; 12 | queued 85% | 50, 6, 4 | 36; 9.9 | 206; 3,251 |
| reclosing | 159; 374; 780; 1,165; 1,483 | **66%**; 43 | queued 95% | **91**, 1, 0 | 7; 6.6 | 163; 3,214 |
| silence | 9.4; 532; 4,180; 5,513; 6,152 | **13%**; 18 | retries after a wait of 2 s in the queue | 56, 4, 3 | 28; 10 | 208; 3,251 |
| shedding | 7.5; 46; 302; 414; 675 | 0.4%; 2 | queued 97% | 46, 6, 8 | 39; 8.3 | 167; 3,210 |
| mixed | 9.4; 42; 318; 615; 783 | 0.6%; 11 | queued 66%, client 34% | 54, 5, 4 | 33; 11 | 200; 3,246 |
| hot | 4.7; 23; 214; 315; 394 | 0; 6 | queued 96% | 45, 6, 5 | 35; 5.1 | 133; 3,195 |
| update | 6.9; 98; 331; 751; 1,067 | 1.2%; 4 | queued 88% | 43, 5, 8 | 34; 11 | 181; 3,258 |
| consoles | 42; 155; 388; 608; 962 | **4.7%**; 2 | queued 89%; 98% in collector pauses | 30, 3, 21 | 27; **31** | 346; 3,791 |
| faults | 11; 3,944; 9,044; 9,921; 10,019 | **15%**; 2 | retries; 10% in an election | 38, 4, 4 | 25; 12 | 167; 3,295 |
| all | 55; 174; 1,035; 3,938; 5,038 | **33%**; 4 | queued 88%; 88% in collector pauses | 38, 2, 20 | 22; **29** | 387; 3,905 |

Phases as p50 / p99 / maximum. An empty cell had a p99 below 0.5. `receiving` and `routing` had a median of at most 0.1.

| Phase | Standard restoration | Standard reclosing | Large restoration | Large reclosing | Large consoles |
| --- | --- | --- | --- | --- | --- |
| generator | 0.2 / 1.2 / 6.4 | 0.1 / 1.8 / 9.2 | 0.1 / 3.3 / 7.5 | 0.1 / 3.7 / 6.4 | 0.1 / 4.8 / 11 |
| client | 0.8 / 4.0 / 8.5 | 0.6 / 4.3 / 12 | 0.9 / 16 / 476 | 1.2 / 161 / 701 | 7.5 / 76 / 549 |
| queued | 0.1 / 1.9 / 14 | 0.1 / 17 / 34 | 1.0 / **170** / 342 | **125 / 655** / 1,336 | 7.3 / **288** / 695 |
| deciding | 0.4 / 2.7 / 15 | 0.2 / 21 / 61 | 0.2 / 3.7 / **94** | 0.1 / **75 / 186** | 0.1 / 5.5 / **207** |
| worker_queued | | 0 / 2.0 / 9.8 | 0.3 / 12 / 34 | 0.1 / 48 / 296 | 0 / 24 / 72 |
| searching | 0 / 0 / 9.6 | 0 / **56 / 134** | 0.3 / 10 / 183 | 0.1 / 139 / 310 | 0.1 / 12 / 154 |
| batching | 0 / 1.5 / 5.2 | 0 / 4.5 / 17 | 0.3 / 6.7 / 81 | 0.9 / 61 / 143 | 0.9 / 26 / 209 |
| encoding | | | 0.2 / 1.3 / 24 | 0.2 / 11 / 20 | 0.3 / 21 / 49 |
| replicating | 1.0 / 4.1 / 11 | 0.9 / 4.7 / 12 | 2.0 / 16 / 31 | 1.9 / 14 / 73 | 4.8 / 40 / 232 |
| applying | 0.1 / 1.6 / 7.2 | 0.1 / 8.2 / 30 | 0.2 / 12 / 56 | 1.2 / 98 / 168 | 0.9 / 28 / 207 |
| replying | 0.4 / 1.8 / 11 | 0.3 / 3.1 / 6.9 | 0.4 / 10 / 21 | 0.7 / 15 / 20 | 1.7 / 38 / 77 |

| Other traffic | Standard | Large |
| --- | --- | --- |
| Load shedding: p50; maximum | 3.7; 21 | 405; **16% fail** |
| Mixed burst | 7.9; 60 | **69% fail** |
| Model proposal; activation | 776; 47 | 8,909; 436 |
| Reads, p50: preview; station view; search; plan | 4.4; 12; 28; 52 | **67% fail** |
| Slowest answer with a paused, slow and killed leader | 81; 127; 84 | 0.2%, **42%** and 5% fail |

**What this showed.**

- The standard size is at two to three times the limit in the median. Only reclosing and faults miss its targets.
- At the large size the last requests wait for the state thread, although it is idle half of the time: single decisions block it for 90 to 255 ms, even under routine load.
  The disk and the network are not the limit.
- Collector pauses take a tenth of the leader's time, and put every phase's p99 near 10 ms. With consoles they take a third; see [local reads](local-reads.md).

## On the way

The large restoration, one run each. From here on its grid has auto-reclose, which adds work.

| Commit; young generation | p50; p99; maximum | Failed, % | State thread busy, % | Pauses: share, %; longest | Leader's MiB |
| --- | --- | --- | --- | --- | --- |
| 03d62873; 64 MB | 13; 2,705; 4,567 | 10.5 | 76 | 5.6; 20 | 3,236 |
| The same; 256 MB | 9.8; 188; 1,000 | 1.4 | 74 | 2.0; 21 | 3,241 |
| The same; ZGC in all processes | 16; 420; 969 | 5.5 | 86 | 0; 0 | 5,692 |
| 32ba6ef4; 256 MB | 9.9; 69; 353 | 0 | 69 | 2.2; 19 | 3,308 |

ZGC removes the pauses, but slows the thread that is the limit, and needs more memory. With 256 MB, a model proposal had a pause of 53 ms, and the leader changed during it. So large models now get 128 MB.

In a flight recording of the last row, **73% of the state thread repeated checks that a worker had already done.** First attempts took 9%, and telemetry 13%. Of the whole, `ConflictCheck.findConflicts`
took 45%, and the region searches of `ExposedRegions` 34%.

## After the redesigns (50c72082)

This has one writer, contracted stations, the faster takeover, local reads and 128 MB. Only these large cases ran again; the standard size did not.

| Case | p50; p90; p99; p99.9; maximum | Failed; undecided | Longest phase of the slowest 1% | State thread: computing, system calls, waiting for a core, % | Leader: on disk; paused by the collector, % | CPU s of all replicas; leader's MiB |
| --- | --- | --- | --- | --- | --- | --- |
| restoration | 8.7; 38; 232; 404; 460 | 0; 0 | queued 93% | 58, 5, 2 | 31; 4.2 | 170; 3,240 |
| reclosing | 1,552; 7,029; 9,699; 9,970; 10,101 | **78%**; 0 | retries after a wait of 2 s in the queue | **92**, 0, 1 | 3; 5.7 | 150; 3,215 |
| silence | 8.0; 144; 576; 902; 1,242 | **4.1%**; 3 | retries 43%, queued 39%, searching 17% | 60, 5, 3 | 29; 3.8 | 173; 3,242 |
| consoles | 51; 159; 373; 573; 896 | 1.1%; 0 | client 63%, queued 35% | 45, 4, **26** | 35; 10 | 287; 3,231 |
| faults | 17; 123; 1,657; 3,406; 3,781 | **3.1%**; 1 | retries; 96% in an election | 43, 3, 3 | 20; 4.2 | 185; 3,257 |
| all | 53; 224; 1,177; 2,306; 2,972 | **11%**; 0 | queued 100% | 59, 3, 17 | 24; 14 | 320; 3,345 |

| Phase, p50 / p99 / maximum | Restoration | Reclosing | Consoles |
| --- | --- | --- | --- |
| client | 0.7 / 21 / 249 | 3.2 / 8,413 / 9,970 | 15 / 204 / 657 |
| queued | 0.7 / **203** / 335 | **947** / 2,290 / 2,429 | 6.7 / 212 / 390 |
| deciding | 0.2 / 7.2 / 47 | 0.1 / **192 / 435** | 0.2 / 2.5 / 47 |
| searching | 0.7 / 31 / 168 | 0.4 / 1,782 / 2,275 | 0 / 16 / 70 |
| batching | 0.2 / 21 / 59 | 0.7 / **761** / 2,265 | 0.8 / 16 / 40 |
| replicating | 1.3 / 7.7 / 27 | 1.9 / 21 / 1,487 | 3.3 / 25 / 53 |
| applying | 0.2 / 7.9 / 33 | 0.6 / 377 / 440 | 0.9 / 14 / 30 |

**The large size still misses its targets.** The restoration's median is four times the limit of 2.1, and its p99 45 times that of an idle empty entry. What stands in the way:

1. **Reclosing got worse.** Single decisions take up to 435 ms on the state thread, against 186 before, and the log waits for up to 2.3 s in `batching`, probably for the refusal workers. It has not been profiled.
2. **The state thread repeats the workers' checks** (see the recording above). Its longest decision in the restoration halved, but it is busier, and its queue's p99 is unchanged.
3. **Consoles saturate this machine.** The state thread waited for a core for 26% of the time, and the host withheld 58 CPU seconds of that run. The same case on 03d62873 had no failure and a p99 of 83. So the
   row shows the machine as much as the service. Event streams no longer fail, but were silent for up to 1.5 s; 1% of the reads failed.
4. In the combined case 43% of the bursts' commands fail. Around a paused leader, 13% of the requests fail (0.2% before); around a slow one 0.1% (42%), and around a killed one none (5%).

**Next.** Record the state thread during large reclosing, as above: start a flight recording in each replica with `jcmd`, and keep the samples of the thread `state`. Then run every case three times on
separate hosts, the standard size included. Find what allocates 160 MB a second on the state thread under routine load. Reads need the steps in [local reads](local-reads.md).

## Against 4.0.0 (250ac631)

The large restoration on one generated model without auto-reclose (seed 8123), with 500 holds and 10,000 tags, for 15 s after a warm-up of 12 s. The versions alternated three times on an idle
machine with 32 cores. A failed request counts as 10 s.

| Version | p50 | p99 | Failed, of about 14,100 | Undecided | Cores of all replicas |
| --- | --- | --- | --- | --- | --- |
| 4.0.0 | no result in 135 s; 8.1; 8.2 | 82; 205 | 0; 0 | 3; 6 | 10.4; 10.5 |
| 250ac631 | 17; 9.3; 16 | **failed**; 122; **failed** | **415**; 0; **347** | 2; 1; 0 | 9.8; 8.3; 8.4 |

**This is a regression: two of three runs failed 2.5 and 2.9% of their requests,** and 4.0.0 failed none in the two runs that finished. The host delayed the cores in its first run.
The single run of 50c72082 above did not show it. The breakdowns of these runs were not kept. Needless changes of the leader are the first suspect: the suspicion timeout is now below this size's
collector pauses, its longest decisions (38 to 54 ms) exceed the stall timeout of 35 ms, and a paused leader fails 13% of the requests around it.

## After the concurrent checks

[Concurrent checks](concurrent-checks.md) have their own comparison, and [separate machines](separate-machines.md#after-the-concurrent-checks) the totals of the first three columns below.
Each column is one run at the large size. The last is fede2e00 on one idle machine, with `scripts/hard-traffic large restoration --seed 9411`; its grid has wind farms and auto-reclose, and the others' has neither.

| p50 / p99 / maximum of the answered | Separate: restoration | Separate: five leader faults | Separate: bursts, update, consoles | One machine: restoration |
| --- | --- | --- | --- | --- |
| Limit | 9.9 | 8.6 | 8.9 | 1.9 |
| Whole request | 18 / 53 / 230 | 31 / 803 / 4,039 | 64 / 1,277 / 4,624 | 7.4 / 442 / 1,830 |
| p90 | 31 | 157 | 610 | 49 |
| Failed, % | 0 | 2.8 | 16 | 1.8 |
| client, with earlier attempts | 8.4 / 31 / 80 | 6.9 / **411** / 3,815 | 15 / **1,027** / 4,223 | 1.1 / 44 / 1,494 |
| queued | 0.5 / 6.2 / 42 | 3.2 / **349** / 1,770 | 8.7 / **491** / 1,078 | 0.5 / **234** / 1,166 |
| worker_queued | 0.1 / 6.6 / 40 | 0.9 / 57 / 629 | 2.2 / 84 / 438 | 0.1 / 58 / 403 |
| searching | 0.8 / 20 / **183** | 0.9 / 50 / 877 | 0.9 / 69 / 1,159 | 0.8 / 56 / 327 |
| replicating | 3.8 / 11 / 24 | 5.2 / 28 / 325 | 5.9 / 42 / 149 | 1.3 / 12 / 54 |
| State thread: computing, system calls, waiting for a core, % | 28, 8, 14 | 22, 3, 26 | 27, 3, 42 | 30, 7, 18 |
| Leader: on disk; paused by the collector, % | 60; 2.1 | 45; 6.3 | 36; 7.1 | 38; 5.0 |
| Cores of the leader's workers; of all replicas | 1.6; 9.9 | 2.3; 12.7 | 2.1; 18.0 | 3.3; 15.5 |
| Elections | 0 | 5 | 0 | **3, without a fault** |
| The slowest 1% | client 47%, searching 42% | 61% in an election | client 93% | 38% in an election, in the first 3 s |

**The state thread is no longer the limit; the cores are.** The median without a fault is 1.8 times the limit on separate machines. What stands in the way:

1. **The mean cost of a check.** It doubled the workers' cores on the grid with wind farms, if the hosts are comparable, and each follower verifies every decision again.
   A replica with 8 cores has no reserve for a backlog, a burst or a model proposal. Half of 3.1.0's CPU time is out of reach until that falls.
2. **A takeover under load costs 1.3 to 3 s,** although the election takes about 50 ms. The successor's queue was not profiled.
3. **Elections without a fault,** in the last column. The three alternating runs of the concurrent checks had none; they preceded the wind farms and the [handover of a starved leader](slow-leader.md). The cause was not traced,
   and that handover is the first suspect.
4. **Single checks of 100 to 330 ms** miss the target even when nothing else does.

3569b03f and fede2e00 then alternated three times on an idle machine with 32 cores, with seed 9411 and a warm-up of 12 s. Only the later one has wind farms in its restoration.

| | 3569b03f | fede2e00 |
| --- | --- | --- |
| Large reclosing, 12 s: failed requests of operators, % | 81; 79; 76 | 0.1; 3.7; **14** |
| Its p50 | failed | 26; 92; 202 |
| State thread: computing; waiting for a core, % | 91 to 93; 0 to 1 | 30 to 34; **37 to 43** |
| Cores of all replicas | 7 to 9 | 19 to 20 |
| Standard size with a paused, a slow and a killed leader: slowest answer | 23; 51; 35 | 26; 43; 53 |
| Its p50; p99; limit | 4.0 to 4.4; 13 to 15; 1.3 to 1.6 | 3.9 to 4.4; 15 to 17; 1.1 to 1.7 |

The host withheld 58 and 31 CPU seconds in the first and the last run. At the standard size, this comparison shows no gain.

## Old (ffc960ef) against new (b4de9887)

`scripts/hard-traffic SIZE CASE --seed 6207 --warm-up 20 --duration 20`, alternately on one machine with 32 cores. There was no mismatch, and one accident, by a trip (first new large faults run).
Cases are large unless marked. Large faults and reclosing share one figure for the host's wait. Shares and MiB are the longest-serving leader's.

| Run | Host's wait, s | Limit | Answered: p50/p90/p99/maximum | Failed/undecided | Elections | State thread: computing/system/run queue, % | Disk/collector, % | Replicas' CPU s/MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Restoration, old | **1,368** | 3.0 | 118/565/1289/2906 | **3534**/0 | 1 | 20/3/36 | 34/9.8 | 239/3281 |
| | 2 | 1.7 | 5.0/13/27/421 | 0/2 | 0 | 22/9/10 | 39/3.7 | 205/3278 |
| | 2 | 1.6 | 5.3/16/41/205 | 0/0 | 0 | 22/8/12 | 38/4.0 | 228/3248 |
| new | **317** | 1.3 | 4.1/11/24/223 | 0/0 | 0 | 20/9/10 | 39/2.9 | 164/3286 |
| | 3 | 2.0 | 4.3/11/26/149 | 0/0 | 0 | 23/9/7 | 41/3.3 | 181/3267 |
| | 3 | 1.7 | 4.7/13/28/343 | 0/0 | 0 | 23/8/12 | 41/3.8 | 193/3282 |
| Faults, old | 35 | 2.0 | 8.8/27/120/645 | 0/0 | 3 | 17/5/9 | 34/5.2 | 246/3280 |
| | 1 | 1.3 | 5.7/18/76/325 | 0/0 | 3 | 15/5/5 | 48/4.1 | 217/3296 |
| | 2 | 1.5 | 5.9/19/117/770 | 0/0 | 4 | 13/5/7 | 30/4.3 | 220/3301 |
| new | 2 | 1.7 | 5.1/16/83/286 | 0/0 | 3 | 15/5/8 | 31/3.4 | 192/3315 |
| | 75 | 1.5 | 5.4/16/69/230 | 0/0 | 3 | 14/5/9 | 47/3.6 | 196/3277 |
| | 1 | 1.5 | 5.6/18/104/411 | 0/0 | 3 | 15/6/6 | 31/22 (one 3 s pause) | 212/3311 |
| Reclosing, old | 35 | 2.3 | 110/351/742/2925 | **2615**/5 | 1 | 20/3/36 | 25/11 | 393/3254 |
| | 1 | 1.8 | 17/44/92/226 | 0/6 | 0 | 25/6/32 | 34/6.6 | 356/3216 |
| | 2 | 1.8 | 20/53/139/394 | 0/14 | 0 | 25/5/35 | 32/7.9 | 375/3225 |
| new | 2 | 2.0 | 34/114/255/867 | 0/**124** | 0 | 27/4/39 | 29/7.6 | 389/3225 |
| | 75 | 2.0 | 82/275/655/1883 | **941**/8 | 0 | 26/4/39 | 31/10 | 357/3223 |
| | 1 | 1.9 | 39/173/457/1953 | **340/152** | 0 | 25/4/40 | 29/8.1 | 393/3221 |
| Standard faults, old | 2 | 1.6 | 4.5/8.4/15/32 | 0/0 | 3 | 4/2/6 | 12/0.2 | 70/870 |
| | 2 | 1.6 | 4.3/7.8/13/35 | 0/0 | 3 | 5/2/7 | 14/0.2 | 69/865 |
| | 1 | 1.5 | 4.1/7.7/16/36 | 0/0 | 3 | 4/2/5 | 11/0.2 | 63/868 |
| new | 1 | 1.4 | 4.4/8.7/16/31 | 0/0 | 3 | 4/2/6 | 30/0.2 | 72/882 |
| | 1 | 1.4 | 4.0/7.4/15/34 | 0/0 | 3 | 4/2/6 | 29/0.1 | 68/869 |
| | 1 | 1.4 | 4.3/8.3/17/41 | 0/0 | 3 | 4/2/6 | 12/0.2 | 75/866 |

| Restoration's phases, p99 | Old | New |
| --- | --- | --- |
| client | 796/10/12 | 7.7/10/11 |
| queued | 665/5.6/7.1 | 4.8/4.3/5.4 |
| searching | 103/19/24 | 16/16/18 |
| replicating | 137/7.5/8.6 | 7.0/7.5/7.4 |

What stands in the way:

1. **Restoration:** single checks of up to 340. Searching dominates 71-82% of the slowest 1% (old: 1-77%).
2. **Faults:** queueing dominates 43-70% of them (old: 46-70%). The standard size shows no gain; searching, `client` and replicating dominate there.
3. **Reclosing regressed** on a quiet host; the cause is untraced. The state thread waits for a core, and the slowest requests are queued or in `client`, which includes retries.

## The release

Each case ran three times on an otherwise idle AMD EPYC virtual machine with 32 cores, with `scripts/hard-traffic SIZE CASE --brief --seed 8841`, a seed that nobody had tuned to. That is 20 s after a warm-up of 15.
*Host wait* is for how long the cores waited for the host, summed over one round of all its cases. No run had an accident or a mismatch, unless its row says so. [Separate machines](reserve-capacity.md#the-releases-figures) have their own table.

### Standard size

The first three cases ran on 86a97c96, before the last searches and compiler settings, alternately with 4.0.0. Their host waits were 4, 2 and 1 s, and 27, 1 and 1 for 4.0.0.
The others ran on 132e6c04, with host waits of **314, 135 and 70 s.** They alternated with the baseline's restoration, and not with an earlier build of their own case, so they show no gain or loss.

| Case | Limit | p50; p90; p99; p99.9; maximum | Failed; undecided | Longest phase of the slowest 1% | State thread: computing, system calls, waiting for a core, % | Leader: on disk; paused, % | Cores of the replicas | Old: p50; p99; maximum |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Routine | 1.5 | 3.4; 4.7; 8.6; 11; 13 | 0; 0 | replicating 30% | 7, 3, 8 | 15; 0.1 | 2.1 | 4.0.0: 3.1; 9.1; 13 |
| | 1.3 | 3.0; 4.3; 7.8; 11; 12 | 0; 0 | client 26% | 6, 4, 8 | 14; 0.1 | 2.0 | 3.0; 7.5; 15 |
| | 1.1 | 2.6; 3.7; 7.5; 9.4; 10 | 0; 0 | client 35% | 5, 3, 6 | 12; 0.1 | 1.8 | 2.7; 6.8; 12 |
| Restoration | 1.9 | 4.7; 8.3; 15; 24; 39 | 0; 0 | searching 84% | 6, 2, 6 | 15; 0.2 | 3.0 | 4.0.0: 3.2; 11; 71 |
| | 1.4 | 4.1; 7.5; 15; 29; 40 | 0; 0 | searching 95% | 6, 2, 7 | 14; 0.2 | 2.9 | 3.2; 11; 98; 1 undecided |
| | 1.3 | 3.8; 7.0; 15; 26; 30 | 0; 0 | searching 95% | 5, 3, 6 | 13; 0.2 | 2.6 | 2.9; 10; 81; 3 undecided |
| Kill | 1.6 | 4.6; 8.7; 17; 40; 50 | 0; 0 | searching 79% | 6, 2, 6 | 15; 0.3 | 2.3 of two | 4.0.0: 4.4; 16; 162; 1 undecided |
| | 1.4 | 3.9; 7.7; 14; 38; 42 | 0; 0 | searching 63% | 5, 2, 6 | 12; 0.2 | 2.0 | 4.0; 16; 136; 1 undecided |
| | 1.4 | 4.1; 7.7; 15; 31; 37 | 0; 0 | searching 47% | 5, 2, 7 | 13; 0.1 | 2.0 | 3.7; 17; 97 |
| Faults | 1.8 | 5.3; 10; 20; 38; 46 | 0; 0 | searching 68% | 5, 2, 7 | 14; 0.3 | 2.6 of two | Baseline, without faults: 77% fail |
| | 1.7 | 4.8; 8.5; 18; 39; 39 | 0; 0 | searching 79% | 4, 2, 6 | 12; 0.2 | 2.4 | 83% |
| | 1.6 | 4.9; 9.5; 27; 55; **95** | 0; 0 | searching 95% | 4, 2, 6 | 12; 0.2 | 2.6 | 92% |
| Reclosing | 1.7 | 4.5; 7.5; 13; 20; 35 | 0; 0 | searching 75% | 8, 4, 11 | 17; 0.2 | 2.6 | |
| | 1.6 | 4.6; 8.1; 23; 54; **118** | 0; 0 | searching 100% | 9, 4, 11 | 17; 0.2 | 3.1 | |
| | 1.7 | 4.6; 7.9; 16; 25; 35 | 0; 0 | searching 100% | 9, 3, 10 | 17; 0.2 | 2.8 | |
| Silence | 1.7 | 4.5; 8.2; 16; 22; 27 | 0; 0 | searching 94% | 5, 3, 7 | 14; 0.2 | 2.5 | |
| | 1.7 | 4.4; 7.9; 16; 29; 50 | 0; 0 | searching 89% | 6, 2, 6 | 14; 0.2 | 2.4 | |
| | 1.5 | 4.4; 8.3; 16; 22; 23 | 0; 0 | searching 84% | 7, 2, 6 | 14; 0.2 | 2.4 | |
| Shedding; the bursts' slowest were 40, 35 and 35 | 1.7 | 3.6; 6.3; 16; 28; 32 | 0; 0 | replicating 41% | 9, 4, 6 | 19; 0.4 | 3.3 | |
| | 1.6 | 3.7; 6.5; 15; 19; 22 | 0; 0 | replicating 50% | 10, 4, 7 | 19; 0.5 | 3.3 | |
| | 1.5 | 3.6; 5.8; 12; 25; 34 | 0; 0 | replicating 50% | 9, 4, 6 | 19; 0.3 | 3.2 | |
| Mixed, with 2, 1 and 1 elections | 1.9 | 5.4; 20; 75; 130; **174** | 0; **1** | queued 39% | 10, 3, 9 | 21; 1.2 | 5.2 | |
| | 1.6 | 4.9; 20; 57; 104; **186** | 0; **1** | replicating 47% | 5, 3, 8 | 19; 1.2 | 5.4 | |
| | 1.5 | 4.5; 11; 29; 78; **116** | 0; 0 | searching 58% | 6, 3, 7 | 19; 0.8 | 5.2 | |

The 6,000 commands of the mixed bursts had a p50 of 53, 275 and 27. Their slowest took **1,282** and **357** in the first and last run, and in the second **655 failed.** Before the redesigns, on an easier grid, that case had a maximum of 60.
The cause, and that of its elections, was not traced in these runs.

The median is two to three times the limit. In a restoration, the slowest requests wait for their own check, and no thread or disk is busy for more than a fifth of the time. 4.0.0 has the lower median and p99 there, on a grid without auto-reclose or wind farms, with 1.9 cores.

### Large size

The restoration and the faults ran on da14abbe, with host waits of 42, 5 and 8 s. They alternated with 4.0.0's restoration with 500 holds, which **exceeded our timeout of 125 s all three times,** so there is no comparison. The third run of the faults did not fit into the time.
The other cases ran **once,** on 267c0496, with host waits of 1 to 11 s and without an older build. Failed requests count as 10 s.

| Case | Limit | p50; p90; p99; p99.9; maximum | Failed; undecided | Longest phase of the slowest 1% | State thread: computing, system calls, waiting for a core, % | Leader: on disk; paused, % | Cores of the replicas; MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Restoration | 2.0 | 6.5; 19; 202; failed | **55** of 18,711; 1 | queued 78% | 32, 8, 8 | 42; 4.2 | 10.2; 3,244 |
| | 2.6 | 5.7; 14; 35; 70; 108 | 0; 0 | searching 40% | 30, 9, 9 | 42; 3.0 | 9.5; 3,242 |
| | 2.3 | 6.9; 21; 312; failed | **106** of 18,675; 0 | queued 84% | 35, 8, 10 | 42; 3.9 | 10.7; 3,254 |
| Faults: 212, 293 and 158 | 2.4 | 9.0; 28; 97; 205; 293 | 0; 2 | queued 42% | 22, 5, 12 | 39; 4.7 | 7.5 of two; 3,253 |
| **1,885,** 203 and 152 | 2.6 | 9.1; 47; 536; 1,052; 1,885 | 0; 4 | queued 92% | 20, 5, 11 | 51; 5.0 | 8.1 of two; 3,232 |
| Restoration with `--loading`; 3 elections | 2.6 | failed; 1,032 for the answered | **8,618** of 15,069; 0 | client 85% | 15, 2, 20 | 23; **27** | 16.5; **4,654** |
| Reclosing | 1.8 | 9.4; 27; 71; 138; 208 | 0; 4 | searching 70% | 31, 8, 17 | 40; 5.5 | 14.9; 3,218 |
| Silence | 1.3 | 4.8; 16; 66; 188; 281 | 0; 4 | searching 41% | 23, 8, 12 | 38; 4.2 | 10.2; 3,242 |
| Shedding; bursts up to 111 | 2.2 | 4.5; 11; 28; 44; 60 | 0; 0 | client 40% | 33, 10, 9 | 43; 3.1 | 7.5; 3,221 |
| Mixed; **2,922** of the bursts' 6,000 failed | 2.0 | 5.8; 34; 184; 415; 787 | 0; 1 | queued 49% | 27, 7, 15 | 39; 4.9 | 11.1; 3,263 |

What stands in the way, none of it traced:

1. **Two of three restorations failed requests, without a fault or an election.** Their slowest answers waited in the leader's queue. The three runs of b4de9887 above failed none, with another seed and a warm-up of 20 s, and the comparison below shows **a regression.**
2. **With loading, the leader spends 27% of its time in collector pauses,** and needs 1.4 GB more. That points to the allocation or the retained memory of the load flow or the power values.
3. Reclosing had a median of 9.4 and 4 undecided refusals, against 34 to 82 and 8 to 152 on b4de9887. That is one run, with another seed.

### The large restoration against 4df17610

The same case and seed, alternately with c3f742d5, on a noisy host.

| Build | Host wait, s | p50; p99; maximum | Failed | Elections | Peaks after the first 2 s | CPU s of the replicas |
| --- | --- | --- | --- | --- | --- | --- |
| 4df17610 | 425 | no result in 130 s | | | | |
| c3f742d5 | 832 | 178; failed | **1,487** | 1 | 1,716 to 3,721 | 211 |
| 4df17610 | 130 | 10; 64; 346 | 0 | 0 | 174 to 346 | 228 |
| c3f742d5 | 163 | 12; 591; **1,144** | 0 | 2 | 81 to 142 | 201 |
| 4df17610 | 403 | 6.2; 29; 255 | 0 | 0 | 120 to 255 | 182 |
| c3f742d5 | 123 | 7.1; 317; failed | **9** | 0 | 60 to 99 | 202 |

**The start of the storm has regressed, and the rest has improved.** In the two comparable runs, the new build has a backlog in the first 2 s after the warm-up of 15 s, which the old one lacks. Its later peaks are less than half as long.
The first suspect is slower code during the warm-up, from [compiling without speculation](reserve-capacity.md) (0d9d3953). It was not tested by itself. Runs on separate machines, with a warm-up of 25 s, failed no request.

## An hour on separate machines (025cefe, before 4.0.0)

The large restoration with 5,000 holds, seed 9301, had a p50 of 11 and a p99 of 108, and 0.34% of its requests failed. Outside a model activation and two leader kills, the p99 was 77 and 0.03% failed.
Requests failed for 2 s at the activation, and for up to 7 s after one kill. [Eight accidents](tenfold-restoration.md#accidents) followed a trip or reclosure after the dispatch; one also involved a permitted opening, and failed the run.
