# Known bugs 35 to 38: false and lenient rows of the fault check

**Found.** By the model-run review of the project's records.

**`SECTION_CHANGE` (35).** The check was wrong, not the service. A section changes version with a point's effective reading, and unknown to unknown is no change.
A permit is proven for both values of an unknown point. The check took every point at the permit's station for known, but a contact that toggles every
321 ms is never confirmed by a reply that takes 660 ms. On a slow link it now needs a value that lasted from one poll to the next.

The replacement also judges what the check skipped: points at a line's far end, permits of openings, and points that were known only between the issue and the dispatch.
Each needs a fresh link sample at which the point had rested.

| Record | Cases before | Cases after | Violations |
| --- | --- | --- | --- |
| Restoration, 60 stations, all `SLOW_LINK`, 150 s, seed 91210 | 297 | 295 | none in either |

The false positive did not recur in that run, so only the scripted test covers it. The run of 420 stations was not repeated.

**Other rows (36).** The check also fails for a commanded opening that is recorded as a trip. The new row `DISCONNECTOR_IN_TRAVEL` had 4 cases in that record, and no violation.

**`OPENING_EXCEPTION` under overload.** `FaultRunTest` failed once at a load average of 108 on 32 cores. A station had moved to the other gateway without an injected fault. The old one
closed the SCADA's connection, and three of its selects were refused as `UNDELIVERABLE` 1 s later, when the station was fresh again. That is right, because a disconnection cancels a selection.
It failed again at a load of 89: a recovery took 7.8 s and ended in a handover, and one select through the old gateway was refused. The check knew handovers only within 5 s of a fault, which made it a timed test.
A first change accepted such a refusal within 5 s of any change of gateway. A model-run review found that too lenient, because it excused a needless change too.

`HandoverHistory` replaces it. A new connection in the 5 s before the refusal counts only with evidence from before its first poll:

- the station's last poll that another one followed is over 2 s old; or
- the last link sample found the station stale, or late with readings that had expired by then; or
- the leader has changed since that sample.

A model-run review noted that the first rule accepts less than 2 s without a poll, because it counts from the second-last one. That is right by the service's rule: a reading's age
runs from the request of the last poll whose reply the gateway has read. Only a further poll proves that, and a gateway that stops before it reads the last reply is stale 2 s after the
poll before. A count from the last poll would report that necessary handover. The rule can therefore excuse a needless one that is early by up to one poll interval.

To test for false alarms, gateways and replicas of a run with 12 IEC 104 stations were stopped 12 times for 1.3 to 4 s, without a record of those faults. All 55 new
connections had evidence. The two records that had failed were no longer available. Each report now counts the connections without evidence.

**Overridable rules and remote sections (36).** `OVERRIDABLE_RULES` judges `LOAD_INTERRUPTION`, `NETWORK_SPLIT`, `DISCONNECTOR_CHARGING` and `EARTH_BOUNDARY_LOAD`.
`OPENING_EXCEPTION` reports a refusal by the first two beside a certain parallel path. `REMOTE_SECTION_CHANGE` judges the zone of an earthing switch, and the sections
that only change color. A permit on their border makes the color uncertain, and the record does not prove when a dispatched one ends, so that row has few cases.
`COMMAND_RECORDS` now holds the commanded openings. None of the stricter rows found a bug in the service.

| Record | `OVERRIDABLE_RULES` | `REMOTE_SECTION_CHANGE` | `COMMAND_RECORDS` | `DISCONNECTOR_IN_TRAVEL` |
| --- | --- | --- | --- | --- |
| An earlier long run with faults, checked again | 2,289 | 20 | 198 | 2 |
| The options of `serviceKeepsItsPromisesUnderFaults` | 243 | 0 | 0 | 0 |
| 12 stations, `--line-probes --faults 0 --duration 30 --seed 2` | 294 | 0 | 43 | 4 |

**`FaultRunTest` (37).** Its run with faults had no case of the last two rows, so a second test uses `--line-probes` and requires them. If a run lacks a case, it adds
up to five more with other seeds. A violation in any of them fails the test.

**Still open.**

- `OPENING_EXCEPTION`, `RECOVERY`, `ANSWER_TIME` and `FaultRunTest` keep their allowances for slow answers (36, 37). Without them they are timed tests, and the service [misses those targets](../../docs/guarantees.md#results).
  The checker also accepts a safe close that is refused as undecided. `CheckerGapTest` has three such records, marked as expected to fail.
- `DecisionVerifier` and `EvaluatorPropertyTest` keep theirs for undecided searches, whose outcome [depends on a replica's caches](known-bug-14-undecided-refusals.md#still-open).
  A stricter verifier would report correct leaders.
- `EvaluatorPropertyTest` also tolerates needless conflicts (37): 12 refusals and 3 preemptions in 72,000 cases. `findsAConflictThatTheOracleLacks` has one of each, and is expected to fail.
- The surviving mutants (38) have no expected-to-fail test. By reading, they change no verdict, so no test of behavior can kill them. [Some newer classes](../mutation.md#classes-after-310) had survivors that could; those are now killed.
  Two [mutants of 5.0.0](../checks-of-5.0.0.md#findings) survive as well. The code is right by reading, and no test for them has been written.

**Cost.** None in the service. The record gains `gatewayChange` lines and the ages of late stations. `FaultRunTest` takes about 75 s longer on four cores.

**Tests.** `RecordCheckerTest`, `OpeningCheckTest`, `TripRecordCheckTest`, `OverridableRuleCheckTest` and `RemoteSectionChangeTest` have each violation beside its most similar legal history.
