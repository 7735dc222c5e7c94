# Checks of version 5.0.0

A model that wrote none of the code read the safety changes since 5d04e10b, and ran the checks below once each, on three or four cores of a
loaded virtual machine. The drivers of the comparisons and mutants are not in the repository.

## Read

| Area | Commits |
| --- | --- |
| Kernel: contraction, regions and rules | af57a4e4, af553acb, f12fa8e1, 01645363 |
| Reclosing and withdrawn circuits | 2894ae3d, 41e6293e, 349c5c30, 75dddb45 (its state changes) |
| State versions | 6e26d783, a602bf16, 57d8eb77, 72a8afdf, d207b585, 4a7ef627, ff4d78ae, 11d7db61, d1a4bcbd |
| Holds, old releases and the request deadline | 3759dfe0, 951a9144, 905ed7fd, 6813e8ce, 6e70e49d |
| Consensus, log time and request copies | a6d6295d, a4c61763, c10c2cba, 4877ebf7, 74322733, 8b598475, 95731509, 2033d29e, e49b6faa, 6b607b4a, 80a30dbe, 4f527c3a |
| Recovery and deployment | 0b405486, 0345f319, 40ace9ce, ddd22ef0, 32ba6ef4 |
| Field path | 568aac68, ca6b0ad3, ffd5d6d0, 3491a810, a971b7bb; the replica's side of b4de341f and c8882e3a |
| The owner path, on both sides | Its state at 3569b03f; 50b99999, 6e587752, 3a00e017, 8a0afec1 |
| Kernel: storms | 250ac631, 105dc99f, 1dd40688, cfd39514, 455c2129, 9f384a0d, b0fd4c9e, 9ac2a390, 40a52b36, 3dc2375b, 3a97f011, 2afb233a |
| Grid-following sources, and releases | bebc5d12, 7778c8bb, e2256e1e, ab74f2d1, 716a93ea |
| Concurrent checks | 851417b8, dda20b33, 10bc1d68, f94b4c8e, b38b1fb0, 5b720b95 |
| Elections and demotion | 5b1b84a7, 09bdd5b5, 6c724bb2, 779e9242, 3f671308, 0f875c95, e8e70824, ed3d7e95 |
| The model's chunks, catalogs, and labels by station | 97306a94, 65b18614, 691e47bf, 46381cf4 |
| Checkers | The changes of the fault harness and of `scripts/upgrade-check`; 85f630a5 |
| The SCADA proxy: admission, switch commands and event buffers; the changes of `EventSurvivalTest` and `EventThroughputTest` | 50b99999 |
| The marking of grid-following sources, and the cache of compiled models | c5937e5b (its import), 4be03c14 |
| Sorts, hash containers and version comparisons in the state and the decider, found by a text search | 6bae6e09 |

Not read: the move of classes in eea27fde; the import in 6198897a; DNP3; the SCADA proxy's routing of interrogations and its corrections from polls;
and changes of plans, the CLI, the views and the benchmarks. Two changes weakened a check; see the findings. The tests of a gateway's failure now allow a pause of 3 s,
and the fault check allows for the quarantine of an RTU with a cache. The reading of 851417b8 missed that permits of one network version had no fixed order, which a fault run then showed.

### Read during the independent check

The model that ran [the independent check](independent-check.md) also read these. It found no wrong permit or reading.

| Area | Commits | Finding |
| --- | --- | --- |
| The gateway's write-ahead log, acknowledgements and uploads | ffc960ef | None |
| The gateway's command deadline | ffc960ef | A pause between the deadline's check and the frame gave a late execute a current time tag. Fixed in 220afa81, without a test |
| The IEC 104 proxy's routing of interrogations, and its corrections from polls | ffc960ef | None |
| The replaced cases of `MovementCauseSimulationTest`, `ProxyTransparencyTest` and `FailoverTest` | 568aac68, 50b99999, bad730eb | As strict. Most cases of `ProxyTransparencyTest` now run with `maxCacheAgeMs` 0 |
| Announced contradictions, and the event backlog | 77459250, e8e95321 | At a station that is never quiet, one step of either clock can look like a lasting backlog, which refuses older permits needlessly. Not reproduced |
| The handover that keeps permits; an opening proven by its travel | 220afa81, 5e428cf7 | None. A cyclic value that changes and changes back at a listening standby marks no point |
| The DNP3 driver, master, link layer and input codec | 4389b598 | A listening standby clears the restart indication, which can hide it from the owner if the RTU has one for all masters. A bad CRC closes the connection, and so costs a quarantine. Groups 70, 88, 101 and 102 have no size. None was reproduced |
| The DNP3 proxy's router and selections | 8de40604 | None. Its event buffer and relayed responses were not read |
| Changes of the fault check and the random simulations | 007b6009, a78cd68b, bb2bbdee | bb2bbdee exempts DNP3 RTUs that operate on the select from `COMMAND_RECORDS`; that is now a known issue with a test |
| The shorter wait for a link test | 0aec6740 | The 30 ms omit the standby's round trip to the RTU, so on a link slower than about 10 ms the first opening is refused, and must be repeated. Not reproduced |

### Read after the last changes

A further model that wrote none of the code read these. It ran one scratch simulation, which is not in the repository; all else is by reading.

| Area | Commits | Finding |
| --- | --- | --- |
| The DNP3 proxy: router, codecs, selections, responses and event buffers | 3397c5e1, 8de40604, 54e629ed, 071e0209 | **An opening code at a `synchronize_address` was checked as an opening.** An output that acts on any code would close the breaker with that permit. Fixed in a766a292, whose code and unit test were read again. No path was found for a control without a permit, or for an operate after a failure status of the proxy: a leader replays a receipt before it rejects a request |
| The same, at an RTU with a faulty parser | 8de40604 | A time write may have any count. An RTU that reads one object regardless would parse the rest as further headers. Such a write is now rejected |
| The IEC 104 proxy on the shared code | 3397c5e1, 071e0209 | None |
| An opening proven by its travel | 5e428cf7 | The proof now relies on the backlog estimate, which takes a backlog that drains below saturation on a new connection for a clock offset. No trip was hidden in 24 simulated cases with up to 96 queued events. They do not cover that backlog, and whether a confirmation overtook the trip was not checked |
| Line noise | eb6aaefe | A link error keeps the partial fragment. If an RTU restarts the transport sequence for each fragment and awaits no confirmation between two, a burst can join their segments. Not reproduced |
| Evictions, the wait for a link test, and leader timeouts | c96d967b, 0aec6740, d34a6ca2 | None that affects safety |

| Check or test changed since ffc960ef | Strictness |
| --- | --- |
| `attributesAnOpeningInAQuarantineByItsTravel` (a78cd68b) | **Weaker, and the commit does not say so.** It opens 3 s after the kill, not 1.5 s. At 1.5 s, the busy station's commanded opening is recorded as a trip (simulated) |
| `ANSWER_TIME` of DNP3 commands (071e0209) | Weaker: it omits the wait in the master, also behind a slow response of the proxy |
| `INCONCLUSIVE` | Weaker at DNP3 RTUs that operate on the select: it also excuses the proxy's own `NO_SELECT`, and exempts that operate from `ANSWER_TIME` |
| `COMMAND_RECORDS` | Weaker at those RTUs; this is the known issue false-trip-on-select |
| `OpeningRefusalCheck` | Weaker only if the switch reported its original position throughout the window and 15 s more, where the old demand was wrong |
| The oracle's `Conflict`; `OwnedStreamTest`; `FailoverTest` | They follow intended changes of behavior. The bounds of `FailoverTest` are unchanged, but no longer apply to one extended follower of a warm leader |
| The work gate; `TrustedSizeTest` | Weaker: 7 maxima and 2 means rose by at most 6%, with the same outcome counts; 100 more lines |
| `AuthorizationBindingTest`, `ExecutionCheck`, `Iec104BacklogTest`, `OwnerTakeoverSimulationTest`, `EventBacklogSimulationTest` | At least as strict |
| `ContractionPropertyTest` | As strict. Its new case omits states without a commanded device, where it failed |

The model that coordinated the work read the following, and ran nothing for them.

| Area | Commits | Finding |
| --- | --- | --- |
| The log-only voter's replication | 007b6009 | None; it suggested a guard |
| Restarts, recovery, members and the log reader | bad730eb, 530a93cd, dcecc917, 9118974d, e00e8ec4 | None |
| The commit hint, empty disks, and checks during an upgrade | de7973bc, 45e9897f, 2ec33fa1 | No unsafe case |
| Concurrent checks, and tags that are logged without the version of their check | de965417, 2c91e255 | No unsafe case; 08690b5d followed from this reading |
| Later changes of checks | 08690b5d, fa5b4286, bd3597fb | None |
| The handover that keeps readings, and saved reports | 220afa81, 876a3b96 | None |
| The kernel's part, before it was committed | 69462144, 56a8eab9 | None |
| Let a worker start its next check itself, and save one hand-off to the state thread | 9d764fab | None |

### Read with the work on loading

The model that ran the last independent check read these. It ran something only where the table says so.

| Area | Commits | Finding |
| --- | --- | --- |
| The kernel's last changes, and the revert of the shared budget | 1ba133d8, 2fb85724, 4e825f6f, 2b4b0e74, 9aafcc69, 7626ee7a, d6200cb5 | None. Random openings agreed with a follower; see [verified-extra-preemption](bugs/verified-extra-preemption.md) |
| Shedding and scheduling of long checks | ceea3e02, 76bb4217, e41f1b6c, f9c94ac5, bc3961dc, 132e6c04, cc3732d3 | An ordinary check could evict an urgent one. Fixed in 76bb4217 |
| The DNP3 probe and point lists | As of 4df17610 | No unsafe setting in 25 simulated cases. A shared buffer could pass for `perConnection`; 02f9120b guards that, without a test |
| Movements, late events and uploads | 613614c1, 02f9120b, 96c445a0 | None |
| Power measurements | 0e9a0108, 401631ba; the gateway's part of 956181f8 | A cached reply counted as fresh during an event backlog. Fixed in 956181f8. A cache without events is now a stated assumption |
| `BRANCH_OVERLOAD` | 9ca06bc4, db80d50c; `OverloadCheck` of 24b012eb | A fuzzer found five kinds of missed overloads, and 24b012eb fixed four. [Others remain](bugs/missed-overloads.md). Its cost had no bound, and a cluster on 12 cores did not start; db80d50c bounds it |
| Its later changes | 2fca9115, da14abbe | The shortcut of db80d50c for a relieving opening ignored a permit to close a tie. Fixed in da14abbe, which was fuzzed too |
| Marks of sources; `DeferredChecks` | 01a7ef30, 91d0b88d | None |
| Late events after a clock step; passes in a takeover; a refactoring of `Action` | 93cc07dc, 1615be02, c5f11f29 | None |

| Check or test | Strictness |
| --- | --- |
| Four restored fault checks (42c6377d) | Two rested on assumptions. 02f9120b removed the one about `NO_SELECT` |
| `RECOVERY` (495780aa) | Weaker only after a recorded overflow of an RTU with a cache |
| `OVERRIDABLE_RULES` (96c445a0) | Weaker only for a switch that tripped within the operating window of a command without a termination |
| `ImportedModelsTest` (ed378d03) | It no longer checks `BRANCH_OVERLOAD` |
| `OpeningRefusalCheck` (46f0424e) | Weaker: it accepts any certain `BRANCH_OVERLOAD`. The reader wrote this, and nobody else has read it |

Not read: supply plans within capacity and ratings; the import of ratings and powers; the console's loading views; the rest of 24b012eb, which was only fuzzed; 0d9d3953.

## Run

| Check | Commit | Result |
| --- | --- | --- |
| Random histories on generated grids of five stations, with the contraction forced, against release 4.0.0 | aae5c6b6 | 40,494 commands. None was permitted that 4.0.0 refused with a decided reason. Ten that it left undecided were permitted, and one that it permitted was refused. |
| The same with trips, against searches of single nodes | aae5c6b6 | 63,042 commands. Two were permitted only with the contraction; see below. |
| Random small networks against an independent Python implementation of the rules | aae5c6b6 | 11,857 cases, 3,305 with trips: no unsafe permit, no missing preemption, one needless conflict. |
| Random fault simulation, seeds from 7,200,000 | 3c9f1ed9 | 1,166 seeds passed. |
| The same, seeds from 7,300,000 | aae5c6b6 | 279 seeds passed. |
| Twelve selected mutants of the new kernel code | 6b5418af | Ten were detected. A PIT run of that code gave no result in 11 minutes. |
| Random histories on 14,000 small networks with grid-following sources, against the Python implementation, also with the contraction forced | 5b720b95 | 218,163 commands: no unsafe permit, no missing preemption, 120 needless conflicts. |
| The same without such sources | 5b720b95 | 186,790 commands: the same, with 23 needless conflicts. |
| Networks of up to about 150 nodes, against a kernel without regions; the oracle decided each difference | 455c2129, 5b720b95 | 437,000 commands, half of them on each commit: no unsafe permit. |
| Six selected mutants that omit elements of regions or lists | 455c2129 | These comparisons detected all six. |
| A prover that omits recent closings from its proofs | 5b720b95 | More refusals, and no unsafe permit in 218,163 commands. |
| Affected sections on a long-lived state, against a fresh one | 65b18614 | 6,000 comparisons, no difference. |
| Random fault simulation with IEC 104, seeds from 8,100,000 | 50b99999, before its last fixes | 100 seeds of each kind passed. |
| `RandomFaultsTest`, seeds from 8,200,000 | 9ac2a390 | 998 of 1,000 cases passed. Two ended without a leader; see the findings. None showed two histories. |
| The record of the 200-fault run with mixed RTUs, checked again with the narrowed `RECOVERY` | 6e587752 | The same 2 violations as with 8 s more after every fault. |
| `EarlyTakeoverSimulationTest`: the owner fails during a new leader's wait for gateways, with a cache of 1 s | 6bae6e09 | 12 cases, fresh after at most 2,919 ms. |

In both extra permits, a disconnector opens while a distant one has a dispatched opening. The prover showed that the command can only change that one's
load current into a charging current, which no row of `Exposure` counts. A wider region still refuses it, so such a verdict depends on the search limits.

## Findings

| Finding | In | Shown by | State |
| --- | --- | --- | --- |
| A wrong permit: a coarse region omitted the closes behind a line, in a switchyard of over 512 nodes | af57a4e4 | A test | Fixed in af553acb; the test passes |
| The checker accepted a forged proof, because a dead end made a feature depend on its frame | af57a4e4 | A test | Fixed in af553acb; the test passes |
| The console settled a request with its last deadline, not its latest; a client kept the highest incarnation; a wrong status 410 beside replicas of 4.0.0 | 6813e8ce | Reading | Fixed in 6e70e49d |
| No test that was run detected these mutants within its time limit: `PermitIndex` ignores `devicesBeforeFirstTrip`; `TravelingDisconnectors` ignores trips | 2894ae3d, af553acb | Mutants | Open. The code is right by reading, and no present claim reaches the second. |
| A scripted test of the bound on log time was replaced by a weaker one | a4c61763 | Reading | Restored in 8d1dca6a |
| Two fault checks without enough CPU each failed `SECTION_CHANGE` once | 6813e8ce, 507d4e50 | Two further records, and a test | Fixed: a change and change back [waited in an RTU's backlog](bugs/starved-section-change.md). |
| A takeover dropped an uncommitted contradiction, so a closed switch read `OPEN` | The owner path | Simulation | Fixed in 50b99999; the simulation passes |
| Two events before the fence discarded a retained event, with the same result | The owner path | Simulation | The same |
| A handover trusted the default of `eventQueue`, and lost an event without a gap in 3 of 14 timings | The owner path | Simulation | The same |
| An owned station without a command delay counted as a station link, which ended a running command | The owner path | A driver | Fixed in 50b99999, by reading |
| The fence of a shared queue lacked t3; a handover forgot undecodable data; a gap discarded retained readings; a late record could erase a contradiction | The owner path | Reading | Fixed in 50b99999, by reading |
| A wrong dispatch: another pending command made a violation count as already present | 851417b8 | A driver | Fixed in dda20b33, with that case as a test |
| `OpeningHazardCheck` skipped concurrent pairs | 851417b8 | Reading | Restored in 8e3ae2a6 |
| `GridWideElements` omits a silent reclosing breaker from the recent closings of a permit's retained readings | cfd39514 | A differing verdict, with its limit lowered | Fixed in 3a97f011; the verdicts agree. No wrong permit was shown. |
| No leader although all five replicas run: a suspect voter never campaigns, because the member that it has just demoted has a longer log, and the others need the vote of one of them | 9ac2a390 | `RandomFaultsTest` with demotions, seed 8200181; the cause by reading | Fixed in e8e70824 |
| After a restart, a demoted replica whose snapshot listed it as a learner might vote for a candidate that lacks entries from its time as a voter | 6c724bb2 | Reading | Not reproduced; the rule now excludes it. See [demotion](voter-demotion.md) |
| No leader after a removed voter restarts with an empty disk: nobody dials its address, so the disk does not count as bad. The fix of [replication-145](bugs/replication-145-removed-voter-with-empty-disk.md) needs that dial. | 9ac2a390 | The same with changes of members, seed 8200041, and a scripted test | Open |
| `RECOVERY` gave an RTU with a cache 13 s after every fault, even if it kept its connection | 85f630a5 | `QuarantineRecoveryTest`: 8 of 18 cases failed | Fixed: 7 s from the first poll of a new connection, which is due within the ordinary 5 s. A quarantine without a new connection (an overflow, an adoption) gets no allowance. |
| After `HOLD_DISPATCHES`, stations without a cache turned fresh and stale again, for up to 10.9 s. No quarantine explains these 2 violations. | 6e587752 | The link samples of the 200-fault record | Probably [needless takeovers](field-path.md#needless-takeovers), which are fixed |
| The takeover test kills the owner 1.5 s later. Without that delay, one case takes 519 ms against its bound of 500 ms, and nothing tested a failure that early. | 8a0afec1 | Simulation | The bounds are unchanged, and `EarlyTakeoverSimulationTest` holds the early failure to the promised 3 s. |
| Weaker than 4.0.0 beyond the pause: a cache that is older than its profile is believed if only a dead gateway has the event. `loggedEventDoesNotConfirmACacheAfterALaterOneWithoutAQuorum` now expects that failure, and `doesNotBelieveACacheAfterAnEventThatOnlyADiskHas` omits a frozen cache with another successor. | 50b99999 | Reading | [Fixed](field-path.md#uncommitted-contradictions); both cases pass again |
| Weaker than 4.0.0 by design: after a start without a leader, or from an isolated gateway's last round trip, acknowledged events reach the journal and an alarm instead of the SCADA | 50b99999 | Reading | The tests still account for every event, once the failed gateway returns with its disk. |
