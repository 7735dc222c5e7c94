# known-1: An opening in a tripped bypass defeated the auto-reclose

**Found by** the model-run reproduction of the documented limits.

**Symptom.** Two breakers in series bypassed a closing disconnector. One tripped, an operator opened the other, and the first reclosed. The disconnector closed under load.

**Cause.** A conflict needed a bypass before the opening, and the tripped breaker was certainly open.

**Fix.** `RecentTrips` keeps the breakers that have tripped since the dispatch of a disconnector that is within its operating window.
Against an opening, that permit's two duty rules take them as unknown. The regions and the lemma of `ConflictCheck` do so too, or they would discard
the conflict. An entry is removed as soon as no such permit is left, so a replica that loads a snapshot has the same table.

**Cost.** The opening waits as it would have without the trip. Snapshots have the new component `recentTrips`, and trips are stored
only from format level 4 on. The recorded traces have no trip records, so the steps were not measured.

**Not covered.** A disconnector that travels without a permit, or past its window, has no such protection.

**Tests.** `OpeningTest.keepsTheBypassThatATrippedBreakerMayRestore`, which includes a snapshot, a new term and a model update. The random
scenarios of `EvaluatorPropertyTest` now have trips.

**Rerun.** `opening_defeats_reclose.py` and its control held.
