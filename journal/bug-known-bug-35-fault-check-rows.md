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

**Other rows (36).** `TRIP_RECORDS` also fails for a commanded opening that is recorded as a trip. The new row `DISCONNECTOR_IN_TRAVEL` had 4 cases in that record, and no violation.

**`OPENING_EXCEPTION` under overload.** `FaultRunTest` failed once at a load average of 108 on 32 cores. A station had moved to the other gateway without an injected fault. The old one
closed the SCADA's connection, and three of its selects were refused as `UNDELIVERABLE` 1 s later, when the station was fresh again. That is right, because a disconnection cancels a selection.
It failed again at a load of 89: a recovery took 7.8 s and ended in a handover, and one select through the old gateway was refused. The check knew handovers only within 5 s of a fault, which made it a timed test.
It now also accepts such a refusal if the samples show a change of that station's gateway within 5 s, and either the station was late before, or the SCADA was disconnected before any confirmation.
Both records then pass that row.

**Unchanged.**

- `OPENING_EXCEPTION`, `RECOVERY`, `ANSWER_TIME` and `FaultRunTest` keep their allowances for slow answers (36, 37). Without them they are timed tests, and the service [misses those targets](../docs/guarantees.md#results).
- `DecisionVerifier` and `EvaluatorPropertyTest` keep theirs for undecided searches, whose outcome depends on a replica's caches.
- The harness still omits most overridable rules, and sections that only change color. The surviving mutants (38) were not examined.

**Cost.** None in the service. The record gains `gatewayChange` lines.

**Tests.** `RecordCheckerTest` and `TripRecordCheckTest` have each violation beside its most similar legal history.
