# One `resume` also resolved a trip that the operator had not seen

- **Found by:** Reading, in a model-run test; then shown by a unit test.
- **Symptom:** An upstream trip stopped an order, and then the step's own breaker tripped. A `resume` that named only the first interruption
  was accepted.
- **Cause:** A step keeps its first unresolved interruption. Only an upstream trip replaced it.
- **Fix:** At format level 4, every trip replaces an interruption with another message. If that needed `resume`, so does the new one.
- **Cost:** The step shows only the later cause; the journal has both movements. For a repeated trip of the same breaker, see
  [the later fix](lead-repeated-trip-keeps-interruption.md).
- **Test:** `OrderCircuitTest.rejectsAResumptionThatHasNotSeenTheTripOfTheStepsOwnBreaker` failed without the fix.
- **Rerun:** There is no script; it was not run on a real cluster.
