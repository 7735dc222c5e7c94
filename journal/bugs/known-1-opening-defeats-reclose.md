# known-1: An opening in a tripped bypass defeated the auto-reclose

**Found by** the model-run reproduction of the documented limits.

**Symptom.** Two breakers in series bypassed a closing disconnector. One tripped, an operator opened the other, and the first reclosed. The disconnector closed under load.

**Cause.** A conflict needed a bypass before the opening, and the tripped breaker was certainly open.

**Fix.** `RecentTrips` keeps the breakers that have tripped since the dispatch of a disconnector that is within its operating window.
Against an opening, that permit's two duty rules take them as unknown. The regions and the lemma of `ConflictCheck` do so too, or they would discard
the conflict. An entry is removed as soon as no such permit is left, so a replica that loads a snapshot has the same table.

**Cost.** The opening waits as it would have without the trip. Snapshots have the new component `recentTrips`, and trips are stored
only from format level 4 on. The recorded traces have no trip records, so the steps were not measured.

**Without a permit, or past the window: as specified.** The specification takes a tripped breaker as unknown only for a dispatched permit, and
one past its window never blocks an opening. Otherwise only `BYPASS_REMOVAL` applies. It needs an opening that *newly* loads the disconnector for every
value of the unknown readings, and the trip has already loaded it. The specification's executable reference gives these verdicts for the opening of the second breaker:

| The disconnector travels | First breaker | Verdict |
| --- | --- | --- |
| within its permit's window | tripped | `PERMIT_CONFLICT` |
| past that window | tripped | permitted |
| without a permit | tripped, or unknown | permitted |
| without a permit | closed | `BYPASS_REMOVAL` |

A refusal would keep an operator from opening a breaker beside a stuck, loaded disconnector because of a reclose that may never come.

The reference also permits the opening of a disconnector in series with a tripped breaker, which a later reclose can load. The specification
puts auto-reclose outside the service, and the README states that limit. Twelve earlier trials had no accident.
[Anticipating a reclose](../reclosing.md) has since closed that gap for breakers with `autoRecloseMs`.

**Tests.** `OpeningTest.keepsTheBypassThatATrippedBreakerMayRestore`, which includes a snapshot, a new term and a model update. The random
scenarios of `EvaluatorPropertyTest` now have trips.

**Rerun.** `opening_defeats_reclose.py` and its control held.
