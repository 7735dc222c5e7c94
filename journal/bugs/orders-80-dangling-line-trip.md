# orders-80: An order closed onto a withdrawn tie line from IIDM

- **Found by:** The model-run test of the fixes of imports and orders.
- **Symptom:** As in orders-40.
- **Cause:** The import reduces a dangling line to a source, and the fix needed a branch.
- **Fix:** A source with at most two breakers and no live sensor counts as a circuit end. A first fix also required a sensor, and the case,
  which has none, still failed.
- **Cost:** Between two such sources, a tripped breaker needs its release before an order closes the parallel one.
- **Test:** `OrderCircuitTest.refusesToCloseOntoATrippedTieLineWithoutASensor` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
