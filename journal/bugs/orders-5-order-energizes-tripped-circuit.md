# An order energized a line from its other end after a trip or withdrawal

- **Found by:** The model-run test of orders and plans.
- **Symptom:** An order energized a line from its other end after a trip or withdrawal.
- **Cause:** `findCloseObstacle` examined only the commanded switch.
- **Fix:** An order is refused a close that may energize a circuit with an unreleased trip or a withdrawal at any end.
- **Cost:** A graph search for each close of an order, not measured. Every end needs a release.
- **Test:** `OrderCircuitTest.refusesToEnergizeALineWithAnUnreleasedTripAtItsOtherEnd` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
