# orders-46: The reversal of an order before its start was empty

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** `orders reverse` gave no step.
- **Cause:** It was planned on the present positions.
- **Fix:** It is planned on those that the order will leave.
- **Cost:** None.
- **Test:** `OrderReversalTest.reversesAllStepsOfAnOrderBeforeItsStart` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
