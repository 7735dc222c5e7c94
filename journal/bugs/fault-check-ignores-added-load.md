# The fault check reported a false TAGS violation after a model update

**Found.** By a model-run fault check of 12 stations: a disconnector was permitted to close at the zone of a hold on a line.

**Cause.** The harness. An issued opening of a transformer's disconnector, two stations away, would have isolated that zone in the
original model. But 11 s earlier the workload had activated a model with one more load, inside the zone. The checker knew only the original model,
on the assumption that a load makes no command safer. A separable load ends the isolation, so the hold does not apply. On the
recorded positions, the reference refuses with `TAGGED` in the original model, and permits in the active one.

**Fix.** `ModelHistory` gives the nodes at which an added load may have been active. Only the isolation test of a hold uses them.

**Cost.** None in the service. The hold of a zone with such a load is not judged for isolation while that model may be active.

**Test.** `RecordCheckerTest.countsTheLoadOfAModelUpdateInTheZoneOfAHold`. A load outside the zone, or one already removed, still gives the violation.

**Rerun.** The same record has 2,230 `TAGS` cases, as before, and no violation.
