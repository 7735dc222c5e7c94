# core-103: A stop after an upstream trip ended without `resume`

- **Found by:** The model-run test of the core.
- **Symptom:** Commands outside the order opened and closed the switch of the step, and the order continued.
- **Cause:** Every commanded return of a switch resolved the interruption of its step, whatever the cause.
- **Fix:** Such an interruption has `needsResume`.
- **Cost:** A field of level 4.
- **Test:** `OrderCircuitTest.staysStoppedAfterAnUpstreamTripWhileOtherCommandsMoveTheSwitch` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
