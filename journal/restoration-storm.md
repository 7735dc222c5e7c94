# A benchmark that looks like a storm

**Problem.** The routine workload had a p99 near 6 ms on 1.0.0, while experiments with silent stations, slow operators and
holds missed 250 ms. It dispatched after 250 ms, had no tags, and its grid changed only by its own commands.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| Where does the storm run? | In the simulator, or in the workload through the control API | The workload. Each version brings its own simulator, so only this loads an old cluster in the same way |
| Where is the damage computed? | On the service's graph, or on the physical model | The physical model, which moved to the generator. `Storm.generate` and the simulator's scenarios share one blackout |
| How does a long run stay a restoration? | Operators close 10 to 20 devices a second, against some thousand tripped breakers | Restored stations collapse again, and silent ones return, so that commands in doubt end |
| How is a blocked opening followed? | Repeat each one every second, or all in turn at a fixed rate | A fixed rate. Otherwise a version that blocks more also gets more load |
| Which accident did a trip cause? | Any with a trip nearby, or one that disappears when the trips are undone | The second. The first would excuse nearly every accident in a storm |
| Which client does the fault check time? | Its own, or the Java client | The Java client. The harness tries random replicas after 100 and 300 ms, which alone can miss 250 ms |

The first operators took up a refused breaker again at once. Breakers that could never close then got most commands: 66% were
refused, and 47% had `TAGGED`. They now leave such a breaker for two minutes.

The fault check runs the storm only with `--restoration`. There a trip from 2 s before a dispatch on excuses an accident, and
some stations are never fresh, so the run without it remains the stricter test of those two promises. On the evaluator of
1.0.0, a run of 150 s on 100 stations violated `OPENING_EXCEPTION` in 185 of 511 cases, `OPERATING_WINDOW` (then 32.6 s on
every link) in 97 of 223, `BYPASS_REMOVAL` in 3 of 4, and `TAGS` 70 times.

## The start of the redesign

Commit `eba3889` has the new rules for openings and holds on the evaluator that searches on the state thread. One run on each
grid, both at once, on 32 cores that other work kept at a load of 35 to 85. The times are therefore upper bounds.

    interlock bench --scenario restoration --https --warm-up 20 --duration 600 --seed 5 [--model french.json]

| | 420 generated stations | French grid, 4,811 stations |
| --- | --- | --- |
| Accidents; verification mismatches | 0; 0 | 0; 0 |
| Accidents that a trip after the dispatch caused | 1 | 0 |
| Requests; over 250 ms; unanswered | 52,492; 22,917; 8,650 | 42,100; 39,588; 30,481 |
| Median latency | 194 ms | unanswered |
| Longest request on the state thread | 672 ms | 1,287 ms |
| Outstanding permits, mean | 507 | 492 |
| Undecided refusals | 11.4% | 11.6% |
| Dispatches refused: `SECTION_CHANGED`; `PERMIT_PREEMPTED` | 13.5%; 2.1% | 4.6%; 50.4% |
| Blocked emergency openings; the longest | 21.5%; 576 s | 5.4%; 98 s |

The one accident was a line disconnector in travel when its breaker reclosed, 1.6 s after the command had arrived.

On the generated grid, no single permit blocked a breaker for more than 28.6 s, except a synchronizing close (232 s). The long
waits were chains of some twenty permits. Of 4,241 refusals of a breaker's opening by `PERMIT_CONFLICT`, 3,766 were undecided
conflicts with a dispatched command to open another device, nearly all about a hold (`TAGGED`).

## The fault check in the storm

With the new rules, 7 faults on 100 stations, and a machine load above 100, 11,532 decisions violated no safety promise.
`ANSWER_TIME` failed in 1,965 of 5,172 cases, and `RECOVERY` took 28 s after a kill of the whole cluster.

`OPERATING_WINDOW` failed in 4 of 1,028 cases: two breaker commands at silent stations had windows of about 30 s, not 14 s. A
gateway repeats a silent station's last watermark to each new leader, which took the watermark's whole age as the error of its
clock sample. A repeated sample now keeps its earlier bound.

## Operating windows after a late watermark

The fault check found 18 of 279 blocked openings beyond the window: 29.7 s for an IEC 104 breaker, instead of 22.4. Its station had
been silent for 7 s when the leader changed gateway, and the whole age of the new stream's first watermark counted as clock error.
An IEC 104 stream runs on its gateway's clock, so a snapshot now says when that clock was last compared with log time. Within one
stream, a late watermark keeps the bound of the one before it.

## Figures of 2.0.0

All processes shared a virtual machine with 8 cores; seeds from 81, 20 s of warm-up and 20 s of measurement.

The targets are a p99 of 10 ms and a maximum of 50 ms, or 250 ms through a leader kill. At most 0.1% of the requests should be refused
as undecided, or 1% with 1,000 permits. Every load but the first is a restoration. *Full* adds `--permits 1000 --holds 5000`.
The 42 runs of 2.0.0 had no verification mismatch, and no accident but three that a trip after the dispatch caused.

| Load | Version | p99, ms | Maximum, ms | Failed, % | Blocked openings, % | Undecided, % |
| --- | --- | --- | --- | --- | --- | --- |
| Routine: no option | **2.0.0** | 139 / 38 / 136 | 254 / 97 / 203 | 0.0 |  | 0.0-0.3 |
|  | 1.0.0 | 13 / 16 / 22 | 25 / 53 / 52 | 0.0 |  | 0.0 |
|  | baseline | 15 / 10 / 9 | 18 / 17 / 26 | 0.0 |  | 0.0 |
| `--silent 0` | **2.0.0** | 118 / 122 / 96 | 221 / 206 / 156 | 0.0 | 2-8 | 0.4-0.5 |
|  | 1.0.0 | 11 / 9 / 13 | 26 / 28 / 46 | 0.0 | 2-6 | 0.0 |
| `--silent 20` | **2.0.0** | 899 / 970 / 388 | fail / fail / 679 | 0.0-0.1 | 1-9 | 0.7-2.4 |
|  | 1.0.0 | 140 / 150 / 204 | 334 / 248 / 624 | 0.0 | 10-24 | 0.0 |
| The same, on another machine | **2.0.0** | 212 / 223 / 154 | 353 / 466 / 223 | 0.0 | 3-5 | 0.5-1.4 |
|  | baseline | fail / fail | fail / fail | 25.3-67.2 | 8-20 | 5.0-7.5 |
| `--silent 50` | **2.0.0** | fail / fail / fail | fail / fail / fail | 2.5-14.1 | 3-19 | 1.2-2.6 |
|  | 1.0.0 | fail / fail / fail | fail / fail / fail | 23.1-33.5 | 32-43 | 0.1-0.2 |
| `--silent 90` | **2.0.0** | 137 / fail / 2,154 | 224 / fail / fail | 0.0-8.5 | 2-4 | 0.3-0.9 |
|  | 1.0.0 | fail / fail / fail | fail / fail / fail | 26.4-43.3 | 85-87 | 1.0-1.8 |
| `--kill-leader-after 10` | **2.0.0** | 285 / 663 / 228 | 509 / 1,064 / 336 | 0.0 | 1-5 | 0.5-1.5 |
|  | 1.0.0 | 144 / 113 / 489 | 206 / 263 / 883 | 0.0 | 15-26 | 0.0-0.3 |
| Full, `--silent 0` | **2.0.0** | 151 / 152 / 158 | 314 / 470 / 230 | 0.0 | 5-10 | 0.0-0.3 |
| Full, `--silent 20` | **2.0.0** | fail / fail / fail | fail / fail / fail | 20.3-28.1 | 4-9 | 4.0-4.8 |
| Full, `--silent 50` | **2.0.0** | fail / fail / fail | fail / fail / fail | 50.5-59.1 | 11-19 | 1.8-3.0 |
|  | 1.0.0 | fail / fail / fail | fail / fail / fail | 51.1-53.6 | 43-63 | 0.2-0.5 |
| Full, `--silent 90` | **2.0.0** | fail / fail / fail | fail / fail / fail | 35.1-53.0 | 6-14 | 1.1-2.3 |
| Beside 60 consoles (`ConsoleBenchmark`) | **2.0.0** | 125 / fail / 132 | 207 / fail / 204 | 0.0-4.1 | 1-5 | 0.3-1.2 |
| The same machine without them | **2.0.0** | 167 / 315 / 142 | 319 / 786 / 203 | 0.0 | 4-6 | 0.5-1.0 |

The longest request of each restoration held the state thread for 93 to 281 ms; the target is 5. A change in the field reached a console within 492 ms.

Ten minutes of restoration with 20% silent, on a shared machine with 32 cores, had no accident or mismatch. The p99 was 720 ms, 0.3% of the
commands failed, and 16% of the dispatches were refused with `SECTION_CHANGED`.

### Capacity

The target is 10,000 decisions a second on a large machine.

| Offered load | Commands decided each second | 1.0.0 |
| --- | --- | --- |
| `--command-rate 2500 --ramp-up 15 --warm-up 25`, 8 cores | 501 / 1,409 / 1,243 | 2,534 / 2,501 / 2,498 |
| `--command-rate 10000`, 32 cores, measured separately | 3,265, in one run before the last conflict optimizations | 10,100 |

## Openings that stay blocked for longer than an operating window

A run of ten minutes reported an opening that stayed blocked for 70.7 s. That figure runs from the first request to the last refusal, over
all the permits that block it in turn. A second run (`--seed 61`, 10,000 updates/s, 4 shared cores) reported 55.6 s, and its archive shows why:

- That breaker was `DEVICE_RESERVED` by three successive ISSUED permits of its own. The first two were never dispatched.
- Seven other breakers were refused over 33 to 90 s, each by two or three successive permits. An ISSUED permit blocks for at most its 30 s.
- 125 refusals named a dispatched command, at most 32.7 s after its dispatch: the window of 32 s, plus the allowance for a clock that is 2% fast and its error.

So no limit is exceeded. Nothing bounds such a chain, because a refused opening reserves nothing. The refusal names the holder, who can dispatch or cancel.

## Figures before the cheaper conflict checks

One machine of 32 cores, seeds 9101 to 9103, `--warm-up 20 --duration 20`, alternately with 1.0.0. Bold figures miss a target.
The first three rows are of `29728db`. The crowded ones, of `1f6e285`, are restorations with `--permits 1000 --holds 5000`.

| Load | p99, ms | Empty entry | Maximum, ms | Blocked openings, % | Undecided, % | 1.0.0: p99, or failed requests |
| --- | --- | --- | --- | --- | --- | --- |
| Routine | 8.2 / 7.7 / 7.6 | 6.4-7.5 | 19-**57** | | 0 | 6.7 / 6.4 / 7.2 |
| `--scenario blackout,degraded` | **20 / 22 / 23** | 10-14 | 41-**190** | | 0-0.04 | 7.1 / 8.9 / 9.9 |
| Restoration, 20% silent | **14 / 14 / 16** | 8 | 31-**64** | 2-5 | 0 | 137 / 59 / 97 |
| Crowded, `--silent 0` | **12 / 17 / 13** | 7-10 | 27-37 | 8-10 | 0 | 19 / 13 / 18 |
| Crowded, `--silent 50` | **46 / 30 / 62** | 15-35 | **200-241** | **9-19** | 0-**0.4** | 29-35% fail |
| Crowded, `--silent 90` | **55 / 47 / 40** | 16-21 | **206-245** | **17-42** | 0.04-**0.3** | 43-59% fail |

No request of 3.0.0 failed, and no run had an accident or a verification mismatch. Silence should add at most 1 point of blocked openings;
holds and dispatched commands at silent stations [require more](local-proofs.md). The longest request of a run held the state thread for **9 to 64 ms**, against 5.

With `--command-rate 8000 --ramp-up 20 --warm-up 30 --duration 10`, the leader makes **3,590 / 3,578 / 3,377** decisions a second, against a target of
20,000. Version 1.0.0, which has no proofs, keeps up with that rate.

## Conditions of the series on c7aa5ee6

[Performance](../docs/performance.md) has the results. The offered 14,000 commands/s did not saturate 1.0.0 in its second run.
Steal time exceeded 15 s in four runs: the first capacity run of 1.0.0 (197 s), and the second capacity run (41 s), first blackout (29 s) and
first tenfold routine run (21 s) of c7aa5ee6.

The crowded runs had only about 70 emergency openings each. One with 90% silence blocked 35 of 67, a larger share than any run above, which had other seeds.
We did not isolate that cause, or the cause of the tenfold tail. The first tenfold restoration also failed 302 of 12,026 requests in its warm-up.
The crowded load without silence was not repeated.
