# orders-44: The stored reversal of an order that ran in part needed no approval

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** It ran without an approver.
- **Cause:** A step whose device had never moved counted as other work.
- **Fix:** Only a step that is known to need a movement does.
- **Cost:** None known.
- **Test:** `OrderApprovalTest.requiresApprovalOfAStoredReversalOfAnOrderThatRanInPart` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
