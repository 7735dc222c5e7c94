# A breaker that tripped right after its close left the permit in doubt

**Found by** a model-run review of the code.

**Symptom.** Only events showed the closed position. The journal credited the close to the permit, which stayed IN_DOUBT until two
users released it.

**Cause.** `TelemetryApplier` recorded a passed position as a movement, but completed permits only by readings.

**Fix.** A passed position that a command explains completes it as a reading does. A command that is still pending stays protected.
Attribution exists only from format level 4 on.

**Cost.** None.

**Test.** `MovementAttributionTest.completesACommandWhoseMovementOnlyAnEventShows` failed before. Its control, an unexplained movement,
stays in doubt.

**Rerun.** There is no script; it was not run on real processes.
