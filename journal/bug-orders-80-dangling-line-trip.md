# orders-80: An order closed onto a withdrawn tie line from IIDM

- **Found by:** The model-run test of the fixes of imports and orders.
- **Symptom:** As in orders-40.
- **Cause:** The import reduces a dangling line to a source, and the fix needed a branch.
- **Fix:** The node of a source counts too if its zone has a sensor that does not read live.
- **Cost:** Without any sensor, such a tie cannot be told from a busbar with a source, and is not covered (`closesOntoATrippedTieLineWithoutASensor`).
- **Test:** `OrderCircuitTest.refusesToCloseOntoATieLineWithATripUnlessItReadsLive` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
