# orders-42: A third breaker at a line end hid its trips

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** An order and a reversal energized a line whose remote breakers were tripped and withdrawn.
- **Cause:** An end with more than two breakers counted as a busbar.
- **Fix:** There each breaker now counts, except the only one of a circuit on its other side.
- **Cost:** A tripped coupler of a busbar with a directly connected circuit needs a release before a plan energizes that busbar.
- **Test:** `OrderCircuitTest.relatesATripToALineEndWithThreeBreakersUnlessItIsThatOfAFeeder` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
