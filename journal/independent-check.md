# The independent check of 5.0.0

A model that wrote none of the product listed the promises, recorded clients under load and faults, and checked the records. Every run and
judgment here is model-run. Its readings of the code are in [the other checks](checks-of-5.0.0.md).

## Promises

The list comes from the requirements and the manual. [Guarantees](../docs/guarantees.md#promises) has those with a row in the fault check. That check sends no
deadline or copy of its own, reads no state, follows no event stream, revokes no token and withdraws no circuit. It sees a reclose or a running farm only if an accident follows.
So `testing/client-check` adds these, in Python, with no code from the service or the fault check:

| Promise | Row | Judged by |
| --- | --- | --- |
| Reads are linearizable, on every replica | `LINEARIZABLE_READS` | No read has a lower version than any reply that preceded it |
| A read shows one version | `READ_CONTENT` | Its tags equal those of the journal at that version |
| A known reading is at most 2 s old, also across a change of the owner, a quarantine and an RTU's cache | `TRUE_READINGS` | The simulator's record. Reads aim at stations that changed just over 2 s ago |
| Retries, copies and answers from followers give one decision | `ONE_ANSWER` | All answers for one key are equal |
| Answered decisions and tags survive | `DURABLE_RECORDS` | Each replica's exports |
| The replicas have one history | `ONE_JOURNAL` | Their journals are equal, hashes included |
| After status 410 a request has no effect, and a repetition after its deadline causes no decision | `EXPIRED_REQUESTS` | The exports. Some originals are held back beyond their deadline |
| No request is decided after its deadline | `TIMELY_DECISIONS` | The log times of earlier movements |
| A token works once created, and nowhere once revoked | `TOKENS` | Reads and writes on all replicas at once |
| An event stream resumes on any replica without a loss or an uncommitted event | `EVENT_STREAM` | The journal. It changes its replica every few seconds, in the middle of a round |
| A model that was logged in chunks is the same everywhere | `ONE_MODEL` | Downloads by hash, while the fault check updates the model |
| A term has one leader, whose voters are a majority of the replicas | `ONE_LEADER` | All statuses, twice a second |
| A breaker counts as possibly reclosed for `autoRecloseMs`, also across a restart of all replicas | `RECLOSING` | After a trip, the opening of its disconnector is refused while both sides are truly live |
| A farm without a sensor may run for 3 s | `GRID_FOLLOWING` | After a trip, the close of its breaker is refused |
| A withdrawn switch is not closed | `WITHDRAWALS` | Its close is refused while it has truly stayed open |
| Concurrent checks admit no write skew | `WRITE_SKEW` | A breaker's close and its disconnector's opening, sent at once to random replicas, never both have a permit |
| A mark of a source survives failures, and every replica shows it | `SOURCE_MARKS` | Reads on all replicas, also of marks from before a fault |
| A known power is at most 2 s old | `TRUE_POWER` | The flows that follow from the true contacts, with 0.3 s for the simulator |
| A change of power voids no permit | `POWER_KEEPS_PERMITS` | Dispatches after such a change. A gap voids one too, so the row fails only if all of an island's probes are voided |
| A close that overloads a line is refused | `OVERLOADS` | Requests and dispatches, half of those as soon as another breaker reads closed |
| Two permits do not together overload a line | `JOINT_OVERLOADS` | Two of three openings and two closes, sent at once. An opening with the note "loading was not checked" is no case |
| Loading causes no preemption or conflict | `LOADING_CONFLICTS` | The same races |
| An override covers its branches at any loading, and no other | `OVERRIDE_BRANCHES` | The load rises, or another line takes over, between the approval and the use |

The last six run on twelve added islands of three parallel lines, spread over the three protocols. The client knows their flows without a solver, and moves their breakers through the simulator.

After each run, one value of the real record is corrupted for each row, such as a version, an outcome or a lost event. A row that does not report it fails the run.
That found one row without a case: `WITHDRAWALS` demanded an open breaker from 2 s before the withdrawal, which preceded the trip.

Four bugs were also planted in one build: the loading check ignored permits, made no correction for lag, an override covered every branch, and power values were dropped.
`TRUE_POWER` then failed 49 times, `JOINT_OVERLOADS` 49, `OVERLOADS` 3 and `OVERRIDE_BRANCHES` once. Without them, none failed.

The fault check also excuses late answers during most faults, undecided refusals, lost trips around a gap, and an `ADDRESS_UNVERIFIED` that follows a trip. Those were counted from its record.

## On separate machines

**Questions.** One machine cannot cut a disk's power, and its sites are proxies. Version 5.0.0 had never run with either fault, and IEC 104 had never run between hosts.

1. Does a power loss of a minority, of a site, or of all replicas and gateways lose an answered request or an acknowledged event, at the full size?
2. With five replicas at three sites, 20 ms apart: does the service survive the loss of the main site, a survivor's power loss after the demotion, and the site's return?
3. Does a main site that is cut off from the others, but still reached by clients and stations, give an outdated answer?

The smallest cluster for that has eight hosts: five replicas and two gateways with 4 cores each, and 8 cores for the field and the clients.
They were AMD EPYC virtual machines, from which the hypervisor took up to 29%. The run was on ffc960ef, with 420 stations, half of them mixed IEC 104 RTUs, and 150,000 updates a second:

    scripts/fault-check --cluster cluster.json --directory a --duration 680 --restoration --seed 4202
    testing/client-check/client_check.py --cluster cluster.json --record a/client.jsonl --duration 650 --trips

| Second | Fault. A power loss drops unsynced writes | No answers from, to |
| --- | --- | --- |
| 12 | Power loss of the leader, for 6 s | |
| 48 | Power loss of the backup site, with the leader and a gateway, for 10 s | |
| 92 | Power loss of all replicas and gateways, started at 96 | 92, 103 |
| 135 | The same, and again at 144, during the recovery; started at 147 | 135, 153 |
| 195 | The main site, with the leader, is cut off and loses power. Its replicas were demoted at 266 | |
| 275, 310 | Power loss of one survivor, and then of another, for 5 s | 275, 284; 310, 319 |
| 342 | The main site returns. Its replicas voted again at 351 and 359 | |
| 402 | The main site, with the leader, is cut from the other sites, but not from clients and stations. Demoted at 478 | |
| 480 | Power loss of the backup site, which has two of the three voters. The main site returns at 482, the backup site at 495 | 480, 504 |
| 545 | The gateways are cut from all replicas. At 553 everything loses power; started at 558 | 545, 565 |

**No promise on permits, reads or durability broke,** in 91,207 decisions and 18,665 commanded movements. `audit verify` gave the same hash and no mismatch on all five replicas.

- **Events.** While no replica could commit, fresh IEC 104 stations had 21 openings, and all are in the journal. Four of them fell between the cut at 545 and the gateways' power loss.
  Station links lost 5 of 40 in those times, all at the last fault, where both gateways died with them (history-2). Of the openings around a gateway's power loss, 20 of 155 and 32 of 244 are missing, by an approximate match.
  At other times, no opening that a fresh station reported is missing, of 5,169.
- **Time.** Outside the listed outages, 313 of the storm's 54,366 commands and dispatches took over 250 ms; the median was 28 ms and the p99 182. Of those, 301 followed an outage by at most 8 s.
  The loss of a leader or a site delayed at most 4. Answers resumed 5 to 7 s after all replicas were started, which is 3 to 4.5 s after their ports opened.
- **Refusals.** Two decisions were undecided. 34 had a needless `ADDRESS_UNVERIFIED`; see the findings.
- `NO_CRASH` had one violation that the procedure caused: the replicas were stopped for their audit while the last one was still exporting.
- **With two of three voters down, the returned main site could not elect,** although three of five replicas ran. The manual says so.

### With a log-only voter and DNP3

**Questions.** Both are newer than that run, and both rely on syncs that one machine cannot test.

1. If the centers are lost in turn, and only the voter's disk has the last decisions after its own power loss, does the other center get all of them?
2. Does a DNP3 event that a gateway has confirmed survive that gateway's power loss?

The same eight hosts answer them, with 2 cores for the voter. The run was on a78cd68b, for 590 s with seed 4205, with 120 IEC 104 and 180 DNP3 stations.

| Second | Fault | No answers from, to |
| --- | --- | --- |
| 26 | Power loss of the leader and the voter, for 6 s | |
| 65 | The gateways and clients are cut from all replicas. At 80 everything loses power; started at 83 | 65, 91 |
| 130 | The main site is cut from the others. At 170 those lose power. The voter starts at 174, one backup replica at 195 | 170, 202 |
| 250 | The main site is cut off again. At 290 the backup site loses power and the main site returns, so only the voter has the last 40 s | 290, 294 |
| 360 | The main site is lost. Demoted at 427; started at 491; voting again at 502 | |
| 445, 468 | Power loss of a backup replica, and then of the voter, for 4 s | 445, 453; 468, 474 |

**No promise on permits, reads or durability broke,** in 79,124 decisions and 15,599 commanded movements. The four journals are equal, and `audit verify` found no mismatch on three replicas. A fault ended the audit of the fourth.

- **The voter** gave the main site every decision at 294. After its own power loss it is suspect, so at 174 it and the main site could not elect, as the manual says.
- **Events.** All 18 openings at fresh DNP3 stations between 65 and 79 are in the journal. About 20 are missing from 174 to 199, when their owner had no power and no leader could replace it: [trips-lost-without-owner](bugs/trips-lost-without-owner.md).
- **Records.** `TRIP_RECORDS` failed twice and `COMMAND_RECORDS` 115 times; see the findings. The ten that the report prints are at RTUs that operate on the select, as are 350 of the 386 DNP3 movements with a `commandInDoubt`.
- **Time.** Outside the outages, 133 of 47,445 answers took over 250 ms; the median was 27 ms and the p99 169. Three decisions were undecided.

### With loading, on the last commit

**Questions.** The runs above preceded the last changes of the kernel, the field path and the sequencer, and all of loading. Twelve shared cores cannot carry five replicas with loading on.

1. Do the promises on permits, reads and durability still hold on the last commit, at the full size, through leader faults, power losses and lost sites?
2. Does a power measurement or a source's mark survive or outlive those faults wrongly, and does `BRANCH_OVERLOAD` hold for commands together meanwhile?

The same eight hosts are the smallest cluster for that. The run had the code of e71db5fa, and lasted 530 s with seed 4301. Of its 432 stations, twelve were the added islands; 120 spoke IEC 104 and 180 DNP3.

| Second | Fault | No answers from, to |
| --- | --- | --- |
| 21, 35, 57 | The leader is paused, killed, and loses power | |
| 78 | Power loss of a gateway, for 6 s | |
| 115 | The gateways and clients are cut from all replicas. At 122 everything loses power; started at 127 | 115, 133 |
| 178 | The main site, with the leader, is cut from the other sites for 20 s, but not from clients and stations | |
| 225 | The backup site, with the leader, is cut off and loses power, for 75 s | |
| 343 | The same for the main site, until 385. At 365 the voter loses power for 4 s, and is then suspect | 367, 390 |
| 420 | Power loss of all replicas and gateways, for about 4 s | 422, 431 |
| 466 | The leader is killed | |
| 489 | Three successive leaders are paused for 3 s, which is a majority | 489, 492 |

**No promise on permits, reads or durability broke,** in 78,765 decisions and 12,264 commanded movements. All 23 rows of the client check had cases and no violation, and each detected its corrupted record.
The four journals are equal, and no follower reported a mismatch. `audit verify` gave one hash and no mismatch on three replicas, in two to three minutes each. The fourth had not finished when the hosts were returned.

- **Loading.** `TRUE_POWER` had 26,329 cases, `SOURCE_MARKS` 2,651, `JOINT_OVERLOADS` 1,620, `OVERLOADS` 347, `OVERRIDE_BRANCHES` 168 and `POWER_KEEPS_PERMITS` 9. Nothing judged the flows outside the added islands.
  There, the rule refused 850 requests, 703 of them for unknown data. In all, 5,600 decisions noted that something was not checked.
- **Time.** Outside the outages, 743 of the storm's 43,127 answers took over 250 ms or failed (142); the median was 31 ms and the p99 528. Of those, 426 followed an outage by at most 8 s.
  That is 1.7%, against 0.3% in the previous run, which had other faults and no loading. The cause was not traced.
- **Elections.** Ten terms began between faults: at 9, three at 108, and six from 327 to 330, of which three began because the leader's state thread did not get to run.
- **Refusals.** Two decisions were undecided, and 34 had `ADDRESS_UNVERIFIED`.
- **`COMMAND_RECORDS` failed once** in 1,222 cases, and one station never became fresh in a first attempt: [slow-dnp3-station](bugs/slow-dnp3-station.md).
- **`LOGGED_TIMELY_EXECUTION` and `TRIP_RECORDS` each failed seven times,** for dispatches of the client check: [client-check-dispatches](bugs/client-check-dispatches.md). Each was logged, timely and safe.

## On one machine

Each run had 420 stations, 150,000 updates a second, `--restoration`, the SCADA proxy and both checkers, on 12 cores of a loaded machine. Times there say little:
leaders handed over 5, 80 and 42 times in the second to fourth run because their state thread got no core, and the third ran under `libfaketime`. In the three runs that were traced, the late answers came in the first minute
and in the periods with restarts, while cold processes shared those cores, and under 1% were late in the last 30 s. No run alternated two commits, so a regression of cold starts is not excluded.
On separate machines, at most 1.7% of the answers outside outages were late.

| Commit | Faults | Decisions | Rows that failed |
| --- | --- | --- | --- |
| ffc960ef | 1 of 24 | | Ended at an empty disk, without exports. The client check's other eleven rows held |
| ffc960ef | 11 of 22 | 45,648 | `NO_CRASH`: ended at an empty disk. `ANSWER_TIME`: 2% |
| 4a643a2c | 20, with clock steps | 32,407 | `ANSWER_TIME`: 30%. `RECOVERY`: 17 s after a kill of all processes |
| 5e296961 | 16, with DNP3, a log-only voter, sites and empty disks | 25,607 | `ANSWER_TIME`: 23%. `RECOVERY`: 7 and 8 s after faults of gateways. `COMMAND_RECORDS`: 2 |
| a78cd68b | 14, with three replicas and DNP3 | 20,982 | `ANSWER_TIME`: 27%. `RECOVERY`: 5, 10 and 24 s, the last after a kill of all processes. `COMMAND_RECORDS`: 2, at RTUs that operate on the select |
| 401631ba | With loading | | No result: 340 terms in 5 minutes, with most workers in the loading check. db80d50c bounded its cost |
| 5ecd55e6 | 4, with loading and DNP3 | 13,629 | `ANSWER_TIME`: 47%, with over 100 terms. `TRUE_READINGS`: 1. Two rows of the client check had too few cases to detect their corruption |

In the run on a78cd68b, `ONE_LEADER` failed because it demanded three voters, while one of three replicas was rebuilding an empty disk. It now demands a majority, which is still three of five. Nobody else has read that change.

## Findings

| Finding | State |
| --- | --- |
| With address translation between replicas, an empty disk was never admitted, so the default fault check could not pass | Fixed in 45e9897f; the fourth run passed `EMPTY_DISK` |
| The unexplained `ADDRESS_UNVERIFIED` needs no fault. In all five stations that had it, the RTU had ignored a select, and a breaker tripped 8 to 38 s later. 16 refusals were of breaker openings | Open, as trip-after-ignored-select. The rule is as designed. It could exempt a trip of several breakers, or one that is later than a breaker's own operating window |
| At a DNP3 RTU that operates on the select, commanded openings are recorded as trips. Since bb2bbdee the fault check exempts them | [Fixed](bugs/false-trip-on-select.md), and the exemption is gone |
| `BRANCH_OVERLOAD` missed overloads in a fuzzer, and a bound on its cost then added a miss with only two permits | That one is fixed in da14abbe. Others are open, as [missed-overloads](bugs/missed-overloads.md) |
| A read showed a reading that was 2.07 s old | Open, as [old-reading-in-read](bugs/old-reading-in-read.md) |
| Two trips were recorded twice | Open, as [doubled-trip-after-outage](bugs/doubled-trip-after-outage.md) |

## Earlier bugs

67 scripts for bugs of 3.1.0 and 4.0.0 ran on two cores, each once, on builds from ffc960ef to a78cd68b. They are not in the repository.

| Result | Bugs |
| --- | --- |
| Held, in 61 scripts | api-4, -7; core-1, -2, -4, -5, -7 to -12, -15; field-2, -5, -6, -17, -19; history-1, -4, -5, -7; known-2; new-1 to -5, -16, -17; operations-1, -2, -4; orders-1, -2, -13, -18, -19; proxy-1, -2, -4, -8, -13 to -15, -19, -20; replication-4 |
| Failed, because its RTU sends events to a connection that is no longer started. With a started one it holds | field-14 |
| No verdict: `nft` is missing | history-2, -6 |
| No verdict: its second close is refused with `POSITION_UNKNOWN` after a gateway's pause, probably in the new quarantine | new-6 |
| No verdict within 240 s | replication-1, -7 |

## Not checked

- Any commit after e71db5fa at the full size, such as da14abbe, and a run of 200 faults. No run lasted over 12 minutes. 7148b775 ran once with 12 stations and three faults on two cores, where `ANSWER_TIME`, `RECOVERY` and `PROGRESS` failed.
- A passing run of `scripts/client-check`. That last run was its only one, and `--skip-expiry`, which it now rejects, stopped the replicas before the client's export. The other runs started both programs in the same way, by another script.
- Supply plans within capacity and ratings, and that they avoid a marked source; the last commit without loading on separate machines.
- The SCADA proxies on separate machines; a power loss that tears a block or undoes a rename; real RTUs.
- Restores, forced recovery, upgrades and changes of members under load; JWTs; planned handovers of stations; `/v1/last-known-state`.
- A close at the far end of a withdrawn circuit, a farm that sustains its island, and an interrupted upload of a model.
- Whether a refusal was needless, except as the fault check judges openings. `MODEL_CHANGE` had at most five cases in a run, and `DISCONNECTOR_IN_TRAVEL` at most eleven.

