# Fault harness

The guarantees needed a check on real processes by someone who had not written them. [docs/guarantees.md](../docs/guarantees.md)
lists the promises and describes the harness.

## Design

The checker cannot know when a decision was made, or which reports the leader had then.

| Option | Verdict |
| --- | --- |
| Count the simulator's accidents | Too weak. The planted bug "age from arrival" gave 8 unsafe permits and no accident. |
| Replay the service's log | That is `audit verify`. It trusts the logged readings, and passed with the same bug. |
| Bound each decision's time by sends, replies and version order, and judge it on the simulator's record | Chosen. A point that changed in the last 2 s may have either value, so each report is a proof. |

The workload changes reports but never moves a contact, so that every accident is the service's fault. The registered
peer addresses stay unbound, because replicas dial them in addition to the configured ones and would bypass the proxies.

Wrong turn: with up to 4,000 concurrent scenarios, a 63 s outage left so many retries that the harness ran out of file
descriptors and saw 20 s latencies for minutes. That run was stopped in its seventh fault. Each scenario now has its own
limit, 200 for random commands, so the load is open loop only while fewer than that are unfinished.

## Runs

All ran on a shared 32-core machine, at a load average of 60 to 100 except the last (30 to 55).

| Commit | Options | Result |
| --- | --- | --- |
| `76b27e8` | defaults: 200 faults, 420 stations, 5 replicas, 50% IEC 104, 150,000 updates/s | failed: findings 1 and 3 |
| `76b27e8` | 24 mostly disk faults, 12 stations, 3 replicas, seed 2 | failed: finding 2 |
| after `28b496a` | 60 station, gateway, leader and clock faults, 12 stations, all IEC 104, seed 3 | passed |
| `52c4f40` | 20 times `CORRUPT_ARCHIVE`, 12 stations, seed 2 | passed |
| `0280e50` | defaults, but `--faults 10 --kinds DELAY_TELEMETRY,HOLD_DISPATCHES,PAUSE_GATEWAYS,OVERLOAD --skip-expiry` | passed; slowest recovery 0.51 s |

The 200-fault run lasted 2,275 s, with 243,545 decisions and 54,108 movements. It precedes the fixes below.

| Promise | Cases | Violations |
| --- | --- | --- |
| `DURABLE_DECISIONS` | 1,247,250 | 0 |
| `ONE_VERSION_ORDER` | 243,545 | 0 |
| `IDEMPOTENT_REQUESTS` | 434,634 | 0 |
| `SAFE_PERMITS` | 118,360 | 0 |
| `FRESH_READINGS` | 677 | 0 |
| `OPENING_EXCEPTION` | 200 | 0 |
| `NO_ACCIDENTS` | 108,216 | 0 |
| `SINGLE_USE` | 74,486 | 0 |
| `LOGGED_TIMELY_EXECUTION` | 54,108 | 0 |
| `EXPIRY` | 2,067 | 0 |
| `SECTION_CHANGE` | 2,239 | 1 |
| `MODEL_CHANGE` | 81 | 0 |
| `OVERRIDES` | 4,442 | 0 |
| `TAGS` | 166,015 | 0 |
| `AUDIT` | 11 | 0 |
| `NO_CRASH` | 578,058 | 0 |
| `RECOVERY` | 200 | 6 |
| `PROGRESS` | 3 | 0 |

The median recovery took 0.07 s. It is counted from the opening of a restarted replica's HTTP port. The start before that
took 11 to 31 s on this machine, so counted from the launch, a restart of a majority would miss the 5 s limit. A replica
logs its warm-up as lasting 4 to 9 s of that.

## Findings

**1. A stale grid stayed stale.** All six slow recoveries (5.3 to 25 s) followed a fault that made every station unknown.
In the two that were traced, the leader then made a few decisions a second, and telemetry waited behind them. The first
guess, slow rules on unknown readings, was wrong: a breaker opening took 1.1 ms. With 40 outstanding permits it took
290 ms, 91% of it in the conflict search. One work budget for the whole command brought that to 2.2 ms, and the sequencer
now lets telemetry pass after a slow request.

**2. A replica served an archive with a hole.** After its `MANIFEST` was truncated, RocksDB opened without the old table
but replayed its write-ahead log, so the last version looked current. The replica became ready without 5,293 of 16,193
decisions; the other replicas had them. A flipped byte in a table also passed the start, and halted the replica later. A
replica now verifies its archive at start and copies a damaged one again.

**3. A change and a change back was missed over IEC 104**, once, during overload. The simulated station dropped events
from a full queue without a signal, against the documented assumption. Twelve stations at 400,000 updates/s reproduced it
in 5 of 33 cases. With an overflow point it was 0 of 22. The saturated stations then count as unknown, so that run failed
`PROGRESS`: no earthing switch closed. A real station without such a point has the same gap, and so has a backlog of more
than 2 s that does not overflow. The docs state both.

**4. Openings are refused when most stations are unknown.** With 40 issued permits, `PERMIT_CONFLICT` refused 1 of 60
breaker openings at 10% stale stations, 21 at 50% and all 60 at 100%, before and after fix 1. This narrows the exception
for load-breaking devices, and `OPENING_EXCEPTION` does not detect it. It was left as a documented limit: openings are
deliberately subject to conflicts, and an issued permit ends within 30 s.

## Checks of version 1.0.0

These runs follow the fixes above. They use the default options and seed 1, except that A has `--faults 100`.

| | A | B | C |
| --- | --- | --- | --- |
| Commit | `9e568ff` | `2b87bd4` | `9be436b` |
| Result | **failed** `RECOVERY` | **failed** `RECOVERY` | passed |
| Faults; duration | 100; 627 s | 200; 1,109 s | 200; 1,077 s |
| Load average on 32 cores | 20-45 | 7-29; up to 89 in the last 4 minutes, beside a run of the test suite | 6-24 |
| Recovery: median, maximum | 0.05 s, 5.51 s | 0.04 s, 5.41 s | 0.03 s, 4.33 s |
| Longest time without a permit, the fault included | 15.2 s | 21.5 s | 14.7 s |

| Promise (cases / violations) | A | B | C |
| --- | --- | --- | --- |
| `DURABLE_DECISIONS` | 382,017 / 0 | 658,534 / 0 | 654,690 / 0 |
| `ONE_VERSION_ORDER` | 74,716 / 0 | 128,799 / 0 | 128,153 / 0 |
| `IDEMPOTENT_REQUESTS` | 133,860 / 0 | 227,624 / 0 | 224,899 / 0 |
| `SAFE_PERMITS` | 30,849 / 0 | 54,244 / 0 | 55,349 / 0 |
| `FRESH_READINGS` | 1,920 / 0 | 3,154 / 0 | 3,586 / 0 |
| `OPENING_EXCEPTION` | 483 / 0 | 745 / 0 | 857 / 0 |
| `NO_ACCIDENTS` | 26,756 / 0 | 47,792 / 0 | 48,290 / 0 |
| `SINGLE_USE` | 20,065 / 0 | 35,269 / 0 | 35,772 / 0 |
| `LOGGED_TIMELY_EXECUTION` | 13,378 / 0 | 23,896 / 0 | 24,145 / 0 |
| `EXPIRY` | 536 / 0 | 973 / 0 | 939 / 0 |
| `SECTION_CHANGE` | 617 / 0 | 1,112 / 0 | 1,072 / 0 |
| `MODEL_CHANGE` | 27 / 0 | 48 / 0 | 49 / 0 |
| `OVERRIDES` | 903 / 0 | 1,911 / 0 | 1,674 / 0 |
| `TAGS` | 41,305 / 0 | 73,610 / 0 | 74,879 / 0 |
| `AUDIT` | 11 / 0 | 11 / 0 | 11 / 0 |
| `NO_CRASH` | 141,117 / 0 | 247,921 / 0 | 239,906 / 0 |
| `RECOVERY` | 100 / 1 | 200 / 1 | 200 / 0 |
| `PROGRESS` | 3 / 0 | 3 / 0 | 3 / 0 |

Both violations followed `KILL_CLUSTER`, after which seven JVMs start and warm up at once and compete for one machine.

| Run | `KILL_CLUSTER` faults over 5 s | Until a permit | Until all stations were fresh |
| --- | --- | --- | --- |
| A | 1 of 2 (fault 17) | 3.4 s | 5.5 s |
| B | 1 of 4 (fault 62) | 4.4 s | 5.4 s |

After A, four more such faults (`--faults 4 --kinds KILL_CLUSTER`, record not kept) took 4.0 to 4.7 s, so we blamed the
machine's load and fixed nothing. That was not the whole cause: B's violation came at a load average under 20, before the
test suite started. Gateways dialed IEC 104 stations only after the catalog had arrived, about 1.2 s behind the other
stations. Since `057ae9f` they connect first. C is the only full run with that fix. Its four `KILL_CLUSTER` faults are a
small sample, and the margin is 0.7 s, so a busier machine may still miss the limit.

`RECOVERY` needs a permit and one ready replica with all stations fresh. It does not limit the time until every replica is
ready: in B, the one that had to copy the archive again took up to 8.8 s.

## Checks after 1.0.0

Default options and seed 1, on 24 reserved cores of the same machine.

| | D | E |
| --- | --- | --- |
| Commit | `8e75c2b` | `4fb4dd1` |
| Result | **failed** `RECOVERY` | passed |
| Faults; duration | 200; 1,154 s | 200; 1,084 s |
| Recovery: median, maximum | 0.04 s, 6.26 s | 0.04 s, 3.80 s |
| Longest time without a permit, the fault included | 12.7 s | 10.7 s |

| Promise (cases / violations) | D | E |
| --- | --- | --- |
| `DURABLE_DECISIONS` | 735,954 / 0 | 689,263 / 0 |
| `ONE_VERSION_ORDER` | 144,129 / 0 | 134,985 / 0 |
| `IDEMPOTENT_REQUESTS` | 250,353 / 0 | 236,495 / 0 |
| `SAFE_PERMITS` | 65,069 / 0 | 58,698 / 0 |
| `FRESH_READINGS` | 3,314 / 0 | 3,112 / 0 |
| `OPENING_EXCEPTION` | 1,296 / 0 | 1,278 / 0 |
| `NO_ACCIDENTS` | 56,752 / 0 | 51,280 / 0 |
| `SINGLE_USE` | 42,105 / 0 | 38,161 / 0 |
| `LOGGED_TIMELY_EXECUTION` | 28,376 / 0 | 25,640 / 0 |
| `EXPIRY` | 1,049 / 0 | 990 / 0 |
| `SECTION_CHANGE` | 1,183 / 0 | 1,167 / 0 |
| `MODEL_CHANGE` | 51 / 0 | 48 / 0 |
| `OVERRIDES` | 2,059 / 0 | 1,795 / 0 |
| `TAGS` | 87,836 / 0 | 79,349 / 0 |
| `AUDIT` | 11 / 0 | 11 / 0 |
| `NO_CRASH` | 266,696 / 0 | 247,323 / 0 |
| `RECOVERY` | 200 / 4 | 200 / 0 |
| `PROGRESS` | 3 / 0 | 3 / 0 |

D failed on all four `KILL_CLUSTER` faults: a permit took 3.5 to 5.1 s, and fresh readings of all stations 5.0 to 6.3 s.
E follows [the fixes](recovery.md#a-failed-fault-check-after-the-faster-start). Its four took 3.0 to 3.8 s, or about 5.0 to
6.2 s from the launch of the processes. Seeds 100,000 to 101,999 of the deterministic simulation passed on both commits.

**`RECOVERY` is not comparable with runs A to C**, although its code and limit are unchanged. It starts earlier, because
the HTTP port now opens 2 to 3 s after the launch. It also ends earlier, because after an outage a replica (in D, only the
leader) reports ready during its warm-up. After `KILL_CLUSTER`, the first follower was warm at 8.0 to 8.8 s in D, and the
first replica at 6.0 to 7.0 s in E. We accept the definition, because the promise is that service resumes and a permit is still
required. The harness also builds the AOT cache first, so it no longer covers a restart without one.

**`OPENING_EXCEPTION` is stricter.** It now fails on every reason that depends on an unknown reading, except
`PERMIT_CONFLICT`, and the report counts those. Finding 4 remains: of D's 1,296 cases, 25 were accepted and 1,227 were
refused by a conflict alone. Four in five conflicts arose with under 10% of the stations fresh, and only 7 were undecided.
In E, 40 of 1,278 were accepted, 1,192 were refused by a conflict alone, and 1 conflict was undecided.

### Review of the exact rule search

Temporary drivers gave these results on `4fb4dd1`. The oracle run and one of five others used tiny budgets and parts, to force
the fallbacks and the refinement. `EvaluatorPropertyTest` keeps a comparison on larger networks.

| Comparison | Commands | Result |
| --- | --- | --- |
| Exhaustive oracle, 10 to 29 nodes | 1.35 million | equal reason codes |
| Version 1.0.0, from 10 nodes to 420 stations, up to 90% silent and 40 permits | 1.54 million; 5,521 at 420 stations | no proven reason and no permit was lost |
| A long-lived state against a new one; on generated grids with overflows of the change log | the same | equal verdicts, texts included |
| Newly permitted commands, against 1.0.0 with 100 times its budget | 1,290 | 1,067 confirmed, none refuted |
| The other 223, in random worlds judged by the oracle | 3.5 million worlds | no violation |

Three earlier commits had 2.8 million commands and no unsound verdict, but refused two openings as undecided that 1.0.0 permitted.
`54c915b` fixed one; the other needed the tiny budgets and was not repeated. Our first sampler was wrong for generated grids: it
used their initial readings.

In 114 commands that both versions refuse, the new one adds an undecided reason. `audit verify` accepts that in a history of
1.0.0 only if it is a conflict beside a locked reason. The slowest check of all runs took 147 ms of CPU time, against 46 ms in
1.0.0, and the largest allocated 36 MB.
Rings and meshes of unknown disconnectors fit a 512 KB stack; a ring of 20,000 took 0.8 s.

### Rolling upgrade and AOT cache

A cluster of 1.0.0 with 3 replicas and 100 stations was upgraded at 60 commands/s and 30,000 updates/s: replicas first to
`bce12ab` and `4fb4dd1`, and gateways first to `740eedb`. Each run had nine pauses and one kill of the leader, seven of them in the mixed
state. No request failed or took over 250 ms, and `audit verify` replayed all of about 9,600 decisions on each replica.
A 1.0.0 leader logs a warning for each early request, which it cannot decode.

A gateway started with an unwritable cache directory, and with a damaged and a stale cache. Two concurrent gateways created
one cache, and a training process ended after its parent was killed.

## Checks after the work on latency

Default options and seed 1, on the same machine. Each commit ran once.

| | F | G | H |
| --- | --- | --- | --- |
| Commit | `9000507` | `bf7d8ae` | `9fe8198` |
| Result | **failed** `RECOVERY`, and the harness crashed | **failed** `RECOVERY` | passed |
| Faults; duration | 146; 850 s | 200; 1,150 s | 200; 1,192 s |
| Recovery: median, maximum | 0.03 s, 5.82 s | 0.03 s, 5.09 s | 0.04 s, 2.75 s |
| Longest time without a permit, the fault included | 11.6 s | 11.2 s | 11.7 s |

| Promise (cases / violations) | F | G | H |
| --- | --- | --- | --- |
| `DURABLE_DECISIONS` | 11,487 / 1 | 723,636 / 0 | 767,963 / 0 |
| `ONE_VERSION_ORDER` | 104,670 / 0 | 141,634 / 0 | 150,352 / 0 |
| `IDEMPOTENT_REQUESTS` | 183,757 / 0 | 248,789 / 0 | 261,502 / 0 |
| `SAFE_PERMITS` | 44,924 / 0 | 61,039 / 0 | 67,661 / 0 |
| `FRESH_READINGS` | 2,526 / 0 | 3,115 / 0 | 3,430 / 0 |
| `OPENING_EXCEPTION` | 1,037 / 0 | 1,212 / 0 | 1,275 / 0 |
| `NO_ACCIDENTS` | 39,394 / 0 | 53,594 / 0 | 59,110 / 0 |
| `SINGLE_USE` | 29,170 / 0 | 39,811 / 0 | 43,770 / 0 |
| `LOGGED_TIMELY_EXECUTION` | 19,697 / 0 | 26,797 / 0 | 29,555 / 0 |
| `EXPIRY` | 748 / 0 | 1,050 / 0 | 1,098 / 0 |
| `SECTION_CHANGE` | 882 / 0 | 1,242 / 0 | 1,290 / 0 |
| `MODEL_CHANGE` | 36 / 0 | 50 / 0 | 47 / 0 |
| `OVERRIDES` | 1,458 / 0 | 1,998 / 0 | 2,095 / 0 |
| `TAGS` | 60,724 / 0 | 83,126 / 0 | 91,685 / 0 |
| `AUDIT` | 6 / 0 | 11 / 0 | 11 / 0 |
| `NO_CRASH` | 190,656 / 0 | 261,538 / 0 | 275,968 / 0 |
| `RECOVERY` | 146 / 1 | 200 / 1 | 200 / 0 |
| `PROGRESS` | 3 / 0 | 3 / 0 | 3 / 0 |

In F, the harness crashed at fault 147, on a `data-copy` directory that an earlier disk fault had left. `bf7d8ae` replaces such a
copy, which weakens no check. The partial record has no safety violation, but the export and `audit verify` did not run. Its one
`DURABLE_DECISIONS` violation is "no replica exported its decisions", so F does not establish durability.

Both `RECOVERY` violations followed `KILL_CLUSTER`. In F, a permit took 5.8 s after fault 123. The recovery journal has the causes
and fixes for [F](recovery.md#a-second-failed-check) and [G](recovery.md#a-third-failed-check).

| `KILL_CLUSTER`: seconds until a permit / all stations fresh | Fault 17 | 62 | 123 | 184 |
| --- | --- | --- | --- | --- |
| G | 4.08 / **5.09** | 2.51 / 3.06 | 3.17 / 4.05 | 2.98 / 4.03 |
| H | 2.30 / 2.29 | 2.27 / 1.93 | 2.38 / 2.75 | 2.07 / 2.15 |

Four faults are a small sample. H ran on 24 reserved cores, and we did not measure its times from the launch of the processes.

Seeds 2,001 to 3,000 of the deterministic simulation passed on `9000507`, with 680,046 decisions. A rolling upgrade from `0f026fe`
to `837aafe` under load passed too. This check repeated neither on `9fe8198`.

Reading the changes from G to H found no safety bug. They add no test for two branches: a leader that never had a bound on
log time, and the stream selection with a third linked gateway.

## Checks of version 2.0.0

### Changes to the checks

- `ANSWER_TIME` timed only the storm's Java client, so a default run left the 250 ms untested. It now also times the harness's
  commands and the SCADA's selects between faults. This made runs fail that would have passed.
- `OVERRIDES` did not list `BYPASS_REMOVAL` as overridable. No run had hit that.
- `SECTION_CHANGE` failed twice. Both times a neighboring disconnector was in commanded travel at a `HIDDEN_TRAVEL` station: the
  record said INTERMEDIATE, but the RTU had sent nothing. The check now skips just that case, for the 15 s that the RTU hides it.
  The change had a second, independent review.
- `upgrade-check` stopped at a failed request, before its audits and restores. It now fails for that last.

### Before the last fixes

VMs have 8 cores for the whole cluster, the field and the harness, and reached load averages of 14 to 31.

| Commit | Run | Result |
| --- | --- | --- |
| 6e5e4fc | five fault checks | did not start: the copied class path lacked a jar |
| 93684c9 | 420 stations, VM, with and without the storm | did not start: listening ports lay in the ephemeral range (fixed in 9469841) |
| 93684c9 | 100 stations, VM, 20 faults | `ANSWER_TIME` 520 of 2,368 |
| 93684c9 | the same with the storm | `ANSWER_TIME` 12,013 of 23,882; `RECOVERY` 7.8 s after a cluster kill |
| 93684c9 | 42 stations, storm, seed 2, VM, 12 faults | `ANSWER_TIME` 252 of 7,543; `SECTION_CHANGE` 1 |
| 93684c9 | 420 stations, storm, 32 shared cores, 8 faults | `ANSWER_TIME` 2,437 of 9,686; `SECTION_CHANGE` 1; `OPERATING_WINDOW` 18 of 279 |
| 6e5e4fc | simulation | 2,000 seeds and 100 pilot seeds pass; IEC 104 seeds 36 and 126 of 1,000 fail liveness |
| 93684c9 | simulation | the same 1,000 IEC 104 seeds pass |
| 6e5e4fc | upgrade, replicas first, 100 stations, VM | 16 failed requests; 655 of 20,754 late |
| 93684c9 | upgrade, gateways first, 100 stations, VM | 288 failed requests; 2,174 of 20,541 late |
| 6e5e4fc | demo, 40 stations, bare JRE | passes |

- `OPERATING_WINDOW` was a bug: a silent station changed gateway, and the age of its readings lengthened the window to 29.7 s.
  Fixed in 1ecaa18.
- In seed 36, a false `WRONG_DEVICE_MOVED` locked a breaker. 1d2c569 stops blaming commanded travel for that.
- In seed 126, six dispatches in a row moved nothing. Its RTU may have ignored each select, as one behavior does with every fourth.
  That is unproven, and the seed may pass only because later commits changed its timing.

### Final runs

All ran on 1ecaa18. Rows that a result does not name had no violation. There was no time for 200 faults.

| Run | Result |
| --- | --- |
| 420 stations, 32 shared cores, 36 faults | `ANSWER_TIME` 164 of 3,035, at most 1.0 s; `RECOVERY` 5.1 s after a cluster kill. Every row had cases |
| the same with the storm, 8 faults | `ANSWER_TIME` 9,090 of 18,809, median 231 ms. `OPERATING_WINDOW` holds in 83 cases |
| 420 stations, storm, VM, 12 faults | `ANSWER_TIME` 13,387 of 22,868; `RECOVERY` 5.2 and 14.2 s |
| the same, seed 2 | `ANSWER_TIME` 12,388 of 22,490; `RECOVERY` 9.9 s |
| the same, seed 3 | `ANSWER_TIME` 7,477 of 15,739; `RECOVERY` 6.3 s. A trip made one movement unsafe |
| 420 stations, VM, 24 faults | `ANSWER_TIME` 8,643 of 13,385; `RECOVERY` 10.5 and 13.7 s |
| 100 stations, VM, 58 faults | `ANSWER_TIME` 642 of 5,941; `RECOVERY` 7.3 s |
| 42 stations, storm, seed 2, VM, 36 faults | `ANSWER_TIME` 3,485 of 20,081; `RECOVERY` 5.4 s; `LOGGED_TIMELY_EXECUTION` 1 of 4,257 |
| 420 stations, one VM for each process, 4 replica kills | `ANSWER_TIME` 239 of 14,546, p99 338 ms. No `audit verify` |
| the same with the storm | `ANSWER_TIME` 1,203 of 18,933, p99 671 ms. No `audit verify` |
| a first attempt at both | did not start: the harness ignores `caCertificatePem` |
| simulation | 10,000 seeds and 100 pilot seeds pass |
| simulation with IEC 104, 10,000 seeds | 630, 5193, 5733 and 8023 fail liveness |
| upgrade, replicas first, 420 stations, VM | 24 failed requests; 450 of 20,705 late. Audits and both restores pass |
| upgrade, gateways first, 420 stations, VM | the load ended before the upgrade, so no restore ran; 93 failed requests; 1,423 of 20,672 late; mismatches only on 1.0.0 followers. Audits pass |
| the same on another VM | 189 failed requests; 1,247 of 20,512 late; no mismatch. Stopped before its audits and restores had ended |
| demo from the archive, 420 stations, bare JRE | passes |

These remain open:

- The late execution was a logged close, sent during a 5 s `PAUSE_FIELD` to an `OPERATE_ON_SELECT` station. The RTU started it on
  resuming, 4.39 s after the SCADA's execute, against a limit of 4 s. A gateway cannot recall a select. No accident followed.
- In seeds 630 and 5733, as earlier in 126, five or more dispatches in a row move nothing at a fresh station. The cause is unproven.
- In seed 5193, one station is not fresh in time.
- In seed 8023, one replica still has an empty disk, and both others, the leader included, are "catching up before it votes".
  Whether that ends by itself is unknown.

## Planted bugs

Each is a patched class ahead of the service's own, with 12 stations and two faults.

| Bug | Violations |
| --- | --- |
| No conflict check | 4 `SAFE_PERMITS`, 6 `NO_ACCIDENTS`, 3 `AUDIT` |
| Age from arrival | 12 `FRESH_READINGS`, 8 `SAFE_PERMITS` |
| Reply before commit | 136 `DURABLE_DECISIONS`, 81 `ONE_VERSION_ORDER`, 30 `IDEMPOTENT_REQUESTS`, 10 `SINGLE_USE`, 1 `MODEL_CHANGE` |

## Review of changed tests

`DurabilityPromisesTest` now ignores `replayed` when it compares a reply with the logged decision. That is as strict for
durability: the flag describes the reply to a retry, and every logged field is still compared.

Since 1.0.0, `countGaps` in the gateway tests accepts overlapping ranges, which the protocol now sends on purpose.
`CommandPathWarmUpTest` replaces the tests of two deleted warm-ups, and `LargeGridTest` the silent-grid case of
`CommandCheckerTest`. `FailoverBenchmark` only gained a fault.

`PilotSimulationTest` requires a refusal for each accident. The simulator blames a traveling disconnector when a later close
makes it unsafe, so demanding a refusal of that disconnector was wrong. The first replacement was too loose, because any refused
close during the travel counted. Since fee8369 the refusal must name the disconnector, which is as strict as the promise.

`ScadaCheck.isRepetition` now needs a movement that the second dispatch cannot have caused. That is right: otherwise the first
may have failed, and a retry is allowed.

`SECTION_CHANGE` assumed that every point of the device's own station is known when a permit is issued. At a `STATION_WIDE_CACHE`
station a breaker closed, a disconnector beside it got a permit 1.3 s later, the breaker's contact bounced, and the dispatch passed 3.5 s after
the close. Cached replies keep such a point unknown for 5 s, and unknown to unknown is no change of version. The check now skips a point
only if it changed within 7 s before both the issue and the dispatch, at such a station. The logged readings of that run were not kept, but
a second reader met the same case, and found the point unknown in the log from before the issue until after the dispatch. The check also skips
a point that was known between two such contradictions, which the record cannot tell apart.

`OPENING_EXCEPTION` accepts a SCADA opening that missed its 2 s delivery deadline during a fault, and now also during the 5 s of recovery
after it, as `ANSWER_TIME` does, but only if the reason names that deadline. On an overloaded machine, a leader that had just restarted took that long, and its refusal said so.
On 2 cores, 9 openings missed that deadline without a fault, while the median answer took 1.6 s; two of them after only 1 s, because a stalled proxy dates a frame to the start of its stall. That made `OPENING_EXCEPTION` a timed test, although the
brief lets an overloaded service refuse. Such a refusal now passes if the SCADA's confirmation was itself late, which fails `ANSWER_TIME` instead. That row now also times executes.
The harness had also kept a leader timeout of 50 ms there, with eight elections in a minute. It now takes the default of `up`.

The storm and the faults both wrote a station's flag `silent`, so the storm ended a silence that the record gave 5 s, and `FRESH_READINGS` reported
three readings that were really 38 ms old. Faults now silence a station by a long lag, which the storm does not touch.

`FaultRunTest` still has `--planned-outages`, and asserts neither time.

## Checks of version 3.0.0

Every run had the storm, mixed RTU behaviors and the proxy, and was judged by the harness and by a script that shares no code with it. None violated a safety promise.

| Commit | Hardware | Decisions | Timing |
| --- | --- | --- | --- |
| a4b55284 | 32 shared cores, 36 faults | 57,878 | 1,035 `ANSWER_TIME` cases; recoveries of 6.6 and 8.2 s |
| a4b55284 | 5 replicas of 4 cores | 94,881 | 2,948 of 87,813 late; 6 elections without a fault; late for 8 to 9 s after a restart of all replicas |
| cd228e0a | 32 shared cores, 36 faults | 57,812 | 2,151 `ANSWER_TIME` cases; a recovery of 13.6 s |
| 29728dbf | 32 shared cores, 36 faults | 53,367 | 677 of 27,968 `ANSWER_TIME` cases; a recovery of 7.5 s |
| 29728dbf | 5 other replicas of 4 cores | 94,364 | 3,401 of 90,725 late; 7 elections without a fault; late for 13 to 14 s after such a restart |

Reading the kernel, and not these runs, found the one unsound case of this version: a [missed conflict](local-proofs.md) in the lemma for islands.

`SECTION_CHANGE` still has a rare false positive: a chattering contact at a `BATCHED_REPLIES` station was unknown from the issue to the dispatch.
On separate machines the harness knows no fault times, and reported 9 undeliverable SCADA openings after a gateway's pause.

## Checks after the work on answer times

Both runs had 420 stations, the storm, mixed RTU behaviors and the proxy, and each ran once. A new script, which shares no code with the
harness, also checked replies against every log, version order, stale readings at the commanded device, closes on the true state, single use,
expiry, section changes and overrides. It found no violation. Its counts of late answers include every command, dispatch and confirmed SCADA
command, and a request without an answer is late.

### 30c073f9 on 32 shared cores

`scripts/fault-check --restoration --seed 90941 --faults 36` passed with 48,074 decisions, and every row had cases. `ANSWER_TIME` had 17,383,
with p99 34 ms and a maximum of 193 ms. The longest recovery took 3.21 s. The host stole 2.5% of the CPU time, and up to 30% for moments.

With the excused ones, 3,126 of 49,944 answers were late, and 211 of those never came:

| Fault | Late answers |
| --- | --- |
| `BAD_DISK_SEQUENCE`, `KILL_CLUSTER`, `KILL_MAJORITY`, `ISOLATE_ALL`, `PAUSE_MAJORITY` | 830, 762, 430, 295, 260; none sent more than 3 s after healing |
| `DELAY_SCADA_EXECUTES`, `HOLD_DISPATCHES`, `DELAY_TELEMETRY` | 225, 148, 123; all SCADA confirmations, at most 2.2 s |
| `ISOLATE_GATEWAY`, `PAUSE_GATEWAY`, `COMBINED`, `PAUSE_GATEWAYS` | 18, 7, 5, 3; all SCADA confirmations, at most 2.8 s |
| `KILL_MINORITY` | 20, at most 326 ms; all of the harness's HTTP client, which has no fast failover |
| the other 23 | 0 |

### c7aa5ee6 on separate machines

Three replicas had 4 cores each. The field, the harness and one gateway shared 8, and the other gateway had 4. The options were
`--restoration --seed 90927 --duration 360 --faults 8`. `init` cannot configure IEC 104 stations, so a script wrote those files with `SimulatedField`.
A first start failed before any load, because that script put a host name into `allowedClients`.

The run made 63,987 decisions, and `audit verify` replayed all of them on each replica without a mismatch. No election happened without a fault.
`RECOVERY` is untested in this mode. `ANSWER_TIME` failed with 1,005 of 66,819, of which 98 got no answer:

| Fault | Late answers |
| --- | --- |
| power loss of all replicas, whose ports were open again after 6.4 s | 930; none sent more than 3 s after that. No permit for 8.1 s |
| power loss of the leader, twice | 0, and 66 of at most 808 ms under a successor that had restarted 55 s before: 53 at the takeover, 13 after the old leader returned |
| partition of a gateway | 8 SCADA confirmations |
| partition of the leader, twice | 0, and 1 of 260 ms |
| power loss or partition of a follower, pause of the leader, clock steps of an hour | 0 |

The harness reported six more violations, none of them a wrong answer:

- Five `SECTION_CHANGE` cases name one chattering contact at a `CACHED_REPLIES` station. The replayed states show it unknown from 5.4 s before the
  first issue until the last dispatch, when its last known value was 66.4 s old. This is the false positive above.
- One `OPENING_EXCEPTION` case is a SCADA opening, refused as `UNDELIVERABLE` during a handover 0.6 s after the gateway's partition healed. The harness
  did not know of that fault. The breaker was already open.

Two disconnectors moved under load because a breaker reclosed 1.3 and 1.9 s after their commands had arrived, which is a documented limit.

Two rehearsals of bf178e99 with all processes on 2 cores failed `ANSWER_TIME` and `PROGRESS`. With 12 stations the storm's 1,000 tags left no
command to permit, which also failed `NO_CRASH`. With 60 stations 73% of the answers were late. Neither violated a safety promise.

## The two false positives

**`SECTION_CHANGE`.** The same seed reported the same contact again, three times. It toggles every 694 ms at a station that replies with the previous value for 700 ms, so
no reply confirms a position, and unknown to unknown changes no version. At `CACHED_REPLIES` and `BATCHED_REPLIES` stations the check now requires a recorded reply that confirms a known value.
On that record it keeps 569 of 573 cases, and reports none. Only a scripted test covers `BATCHED_REPLIES`.

**`OPENING_EXCEPTION`** accepts a takeover's refusal only after a fault, and an attached cluster had no fault times. Our first replacement accepted any new connection of the station.
A second reader found that this also excuses a link lost without a fault. The user now lists faults in `faults.jsonl` in the record directory, and the rule is that of a local cluster.
We did not reproduce the gateway's partition; scripted tests cover the rule.

## Checks of version 3.1.0

Both storm runs used c9d2e1ab, 420 stations, mixed RTU behaviors and the proxy. Each ran once, and the independent script judged it too.
Neither gave a wrong permit or lost a decision. The counts of answers omit SCADA commands that ended without a connection, 16,458 and 12,308.

### On 32 shared cores

`scripts/fault-check --restoration --seed 91210 --faults 36` made 43,355 decisions, recovered within 4.26 s, and **failed** three rows:

- **`OPERATING_WINDOW`**, 29 cases, is a defect that refuses openings for too long. A SCADA opening at a silent IEC 104 station was dispatched 1 s after a jump of log time.
  The gateway had resent that station's watermark, 7.7 s old, without `clockSampleLogTimeMs`, which `ChangeStream` set only with a snapshot. `TelemetryApplier` counted the offset
  of `excludeJump` as a gain of the station's clock, so `clockErrorMs` became 7,584. The window lasted 30.3 s instead of 22.6 s. Version 3.0.0 has the same code.
- **`SECTION_CHANGE`**, one case, is the false positive again, at a `SLOW_LINK` station that the corrected check does not cover. The contact toggled every 321 ms,
  and the replayed states show it unknown from the issue to the dispatch.
- **`ANSWER_TIME`** had 19 of 18,316, with p99 67 ms and a maximum of 480 ms. The host stole 18 to 37% of the CPU time then, and 3.3% over the run.

With the excused ones, 3,543 of 45,044 answers were late, and 448 of those never came:

| Fault | Late answers |
| --- | --- |
| `BAD_DISK_SEQUENCE`, `KILL_MAJORITY`, `PAUSE_MAJORITY`, `KILL_CLUSTER`, `ISOLATE_ALL` | 863, 822, 714, 506, 318; none sent more than 4 s after healing |
| `DELAY_SCADA_EXECUTES`, `HOLD_DISPATCHES`, `DELAY_TELEMETRY`, `PAUSE_GATEWAYS` | 110, 106, 49, 7; all but 18 were SCADA confirmations, at most 2.8 s |
| `PARTITION_MINORITY` | 42, at most 363 ms; all of the harness's HTTP client |
| `ISOLATE_GATEWAY`, `COMBINED`, no fault | 1, 1, 4; at most 333 ms |

One disconnector moved under load after breakers had tripped 1.9 s into its travel, which is a documented limit.

### On separate machines

The machines had the sizes of the previous run. The options were `--restoration --seed 91217 --duration 360 --faults 8`, and `faults.jsonl` listed the planned faults.
`audit verify` replayed all 61,047 decisions on each replica without a mismatch. Only `ANSWER_TIME` **failed**, with 1,130 of 62,833, of which 255 got no answer:

| Fault | Late answers |
| --- | --- |
| power loss of all replicas, whose ports were open again after 6 s | 1,027; all but 6 sent within 4 s after that. No permit for 6.4 s, and then for 2.5 s |
| power loss of the leader, three times | 11, 0 and 6, at most 394 ms |
| pause of the leader, two partitions of the leader, partition of a follower or a gateway, clock steps of an hour | 0 |
| none, at an election | 75, at most 608 ms |
| none, in the first 23 s | 11, at most 504 ms |

Seven elections happened without a fault, against none in the previous run. We did not find the cause. Two replicas lost up to 26% of their CPU time to their hosts
before their first power loss, which ended the sampling. Two of the elections coincided with decisions of 254 and 185 ms.

The script reported one section change that the harness accepts. A disconnector finished its travel 0.6 s after a neighbor's permit was issued. The replayed states show that
its `STATION_WIDE_CACHE` station kept it unknown until 2 s after the dispatch.

A rehearsal of 889c8841 without faults passed, with 12,717 decisions and answers within 199 ms.

### Simulation

Seeds 1 to 10,000 of `keepsEveryPromiseAndResumesAfterHealing` passed on c9d2e1ab, and so did 1 to 2,000 of each of the other two tests. Seeds 1 to 2,000 of all three had passed on 889c8841.

### After the fix of the operating window

3cdd5fae sends a clock sample with a repeated watermark. The same 14,000 simulation runs passed on it.

The local command ran once more with seed 91210, after a start that we stopped before its workload began, because the machine was in use.
It made 44,172 decisions and recovered within 4.07 s. Neither checker found a wrong permit or a lost decision. `OPERATING_WINDOW` passed all 518 cases,
but a seed does not fix the timing of processes, and we did not verify that the defect's trigger recurred. Two rows **failed**:

- **`SECTION_CHANGE`**, two cases, is the same false positive at the same contact. The replayed states show it unknown from each issue to its dispatch.
- **`ANSWER_TIME`** had 6 of 18,248, all after `KILL_MINORITY`, with p99 61 ms and a maximum of 396 ms. We did not find the cause.
  The host stole 4.1% of the CPU time over the run, and 12 to 15% then.

With the excused ones, 3,610 of 46,005 answers were late, and 409 of those never came. Another 13,666 SCADA commands ended without a connection.

| Fault | Late answers |
| --- | --- |
| `BAD_DISK_SEQUENCE`, `KILL_MAJORITY`, `PAUSE_MAJORITY`, `KILL_CLUSTER`, `ISOLATE_ALL` | 884, 819, 656, 388, 381 |
| `HOLD_DISPATCHES`, `DELAY_SCADA_EXECUTES`, `DELAY_TELEMETRY`, `PAUSE_GATEWAYS` | 171, 121, 69, 19; all but 16 were SCADA confirmations |
| `KILL_MINORITY`, `ISOLATE_LEADER`, `ONE_WAY_LEADER`, `COMBINED` | 74, 26, 1, 1; at most 454 ms |

One disconnector moved under load. The harness attributes it to a trip at most 2 s before its dispatch or later, which is a documented limit.

## Four checks restored

The work on DNP3 had weakened four checks, as [a second reader found](checks-of-5.0.0.md#read-after-the-last-changes).

| Check | What it excused | Now |
| --- | --- | --- |
| `COMMAND_RECORDS` | Every DNP3 RTU that operates on the select | Restored. [The gateway is fixed](bugs/false-trip-on-select.md). |
| `ANSWER_TIME` | The wait in the DNP3 master | Restored: it counts from the operator's command. The delivery deadline still counts from the transmission, as the promise does. |
| `LOGGED_TIMELY_EXECUTION` | A movement after any `NO_SELECT` of such a station, also the proxy's own (`INCONCLUSIVE`) | That response is gone. A movement after a negative response passes only if the simulator recorded that the RTU itself rejected the operate, between the movement's start and that response. The proxy must relay that rejection. `ANSWER_TIME` times it. |
| `OPENING_EXCEPTION` | A suspicion that outlasted a late arrival, with either outcome allowed | The original demanded that any arrival end the suspicion, which is [a bug](bugs/proxy-22-local-operation-lifts-lock.md). Once the service has provably read the original position after the window, the suspicion must now last, and an accepted command is a violation. Otherwise it must end, as before. |

### `RECOVERY` after an overflow

Three runs had a recovery of 5.2 to 5.6 s after a pause of both gateways or a silence, which nobody had traced. In the latest, one station was late. It has a cache of 5 s, kept its connection, and was polled 10 ms after the pause.
Its refusals name an overflow: the simulated RTU queues 100 frames, which the pause of 5 s had exceeded. An overflow starts the same quarantine as a new connection, so no correct gateway can meet 5 s there.
The check allowed the quarantine only from a new connection, because the record had no overflows. The simulator now records each signal, and the same 7 s count from that, for the same RTUs, if it comes within the ordinary 5 s.

### `OVERRIDABLE_RULES` beside a pending command

One run reported a `NETWORK_SPLIT` without an override, in 3,989 cases. The opening did split the grid. The only other path led through a breaker that had been closed by command 10 s earlier, and had tripped 4 s later.
Its RTU sends no termination, so the close could still act, and a refusal 0.7 s before the opening shows it as `COMMAND_PENDING`. An opening rule counts only if it is violated for every value of the unknown readings, so the permit was right.
The check took that breaker for known. It now treats a switch as unknown only if its RTU has no termination, it has tripped back since a dispatch, and that dispatch's operating window is still open.

## Checks with both protocols

Each ran once, with mixed RTU behaviors and half of the dialed stations behind proxies, on a 32-core virtual machine whose other cores were saturated (load average 80 to 155). **All failed.**
The three-core runs had the 17 kinds of [an earlier run](field-path.md#real-processes), 1,500 updates and 5 commands a second; the others had all kinds.

| Commit | Cores; replicas | Stations: link, IEC 104, DNP3 | Faults | `ANSWER_TIME` | `RECOVERY` | Other rows |
| --- | --- | --- | --- | --- | --- | --- |
| 42c6377d | 12; 3 | 60, a third each | 40 | 2 of 2,407; p99 86 ms | 0; at most 4.2 s | None |
| 02f9120b | 3; 3 | 30, a third each | 40 | 651 of 2,680 | 1, [after an overflow](#recovery-after-an-overflow) | None |
| 495780aa | 12; 5 | 90, a third each | 42 | 1,259 of 8,335 | 1, with 17 s after a kill of all processes | `OVERRIDABLE_RULES` 1, [a false positive](#overridable_rules-beside-a-pending-command). A time limit ended it during the first export; 4 of the last movements lack their dispatch in that |
| 495780aa | 12; 3 | 60, a third each | 36 | 105 of 2,851 | 0; at most 3.4 s | None |
| 495780aa | 3; 3 | 30: 0, 15, 15 | 200 | 1,498 of 12,836 | 0; at most 3.8 s | See below. `COMMAND_RECORDS` 0 of 247 |

**Whose share are the late answers?** The first run's two were DNP3 selects in its first second. They waited in the master behind its start-up, and then ran into the first fault. No other answer between faults took over 250 ms.
In the second, nearly all fell into the first seconds and the 25 s after a replica's restart, and under 1% of the requests of two later quiet periods were late. In the third, HTTP and both proxies were late together, from the restart of all processes on.
That points to cold processes without spare cores, but no run had an idle machine to prove it. The fourth run shows the share that remains with spare CPU time, about a third of its cores' on average. Between faults, no HTTP answer took over 159 ms, and no response of a proxy over 147. All 105 late answers had waited in a DNP3 master,
which has one request outstanding, and all but one followed a lost quorum. In the episode that was read, about 40 commands a second arrived, each took about 15 ms, and the backlog of the outage outlasted the 5 s of recovery.
Only faster commits would shorten that, since each refusal is logged before its response. The check stays strict.

| Row of the 200-fault run | Cause | State |
| --- | --- | --- |
| `TRIP_RECORDS`, 4 of 21,803 | Four false trips in one entry, at an RTU whose unset clock had restarted 4.5 hours lower. A late event was ordered before an event from before that step, and so added a change and a change back | Fixed: a late event is ordered only among the events since the last step back (`OwnedStreamTest`). If it is itself the switch's first event since that step, the error remains. The run was not repeated |
| `LOGGED_TIMELY_EXECUTION`, 1 of 21,832 | A DNP3 direct operate was sent in time, and waited in an RTU that was paused for 5.1 s. The check allows the 5 s of an IEC 104 time tag, which DNP3 lacks | A [stated assumption](../docs/dnp3.md#assumptions). The check is unchanged |
| `SECTION_CHANGE`, 1 of 1,149 | The changed breaker had tripped after a close without a termination, and read `COMMAND_PENDING` 0.2 s before the permit. Unknown to unknown changes no version | Probably a false positive; its reading at the dispatch was not replayed. The check is unchanged |
| `OPENING_EXCEPTION`, 4 of 15,956 | One suspect address. Its close was in doubt at a station that reported 3 s late, and the workload's operators released that permit. The close then counted as uncommanded, beside another one | Open, and only partly traced. The order of the release and the report was not confirmed |
