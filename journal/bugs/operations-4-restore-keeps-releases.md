# A restore revived releases and recorded false trips

Found by the model-run test of operations. After a restore, an order closed a breaker whose second trip nobody had released, and a commanded
opening raised `TRIP`.

**Cause.** The restored point histories counted as current.

**Fix.** At level 4 a restore ends all releases. A movement in a station's first snapshot has `foundAfterRestore`, and raises no alarm. Such
an open breaker is listed as `UNRECORDED`, but counts as an unreleased trip: forgetting its history, as the find suggested, would let an
order close onto a real trip. A flag was chosen over a new cause, which older clients do not know. A switch that is unknown in that snapshot
and later reads open still counts as tripped.

**Cost.** A real trip between the backup and the first snapshot raises no `TRIP` alarm. Level 4 adds `Movement.foundAfterRestore`.

**Tests.** `SwitchReleaseTest`. Both cases and their controls hold: 409, and no alarm.
