# core-15: A hold on a tie line refused nothing

**Found by** the model-run test of the decision core.

**Symptom.** The disconnector and the breaker of a held, dead tie line both closed.

**Cause.** Each clause of `HoldRule` needed a held side that reaches no source. A tie line or generator bay always reaches its own.

**Fix.** `NetworkState` marks each source that no switch separates from a held section as `HELD_SOURCE`, as it does for loads. The
clauses, their `Exposure` rows and the check of a new hold ask for an `UNHELD_SOURCE`. An opening's own check ignores only the sources
of the section whose earth it removes, and only while no inseparable sensor is live, so a live tie line can still be opened. The oracle has the same definitions.

**Cost.** An island that only such sources feed cannot be joined to another supply until the hold is removed. Together with known-3, the
mean steps of six of the eight traces rose by 0.5 to 2.3%. Verdicts and logged proofs change (evaluator 4).

**Tests.** In `HoldTest`: `protectsATieLineThatEndsInASource`, `rejectsAHoldOnATieLineWhileADispatchedCloseMayEnergizeIt` and
`keepsTheEarthOfAHeldTieLineUnlessItsSensorIsLive`. `EvaluatorPropertyTest` and `ExposureRowsTest` compare with the oracle.

**Rerun.** `hold_on_tie_line.py` and its control held.
