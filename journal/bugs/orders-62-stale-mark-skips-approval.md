# orders-62: An earlier approved order let a reversal skip its approval

- **Found by:** The model-run test of the fixes of orders and alarms.
- **Symptom:** The reversal of a partly run order ran without an approver.
- **Cause:** A switch that needed no movement still named the earlier order.
- **Fix:** Such switches are ignored.
- **Cost:** None.
- **Test:** `OrderApprovalTest.requiresApprovalOfAStoredReversalOfAnOrderThatRanInPart` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
