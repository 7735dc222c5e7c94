# An order that undid two approved orders needed no approval

- **Found by:** A model-run reading of `OrderRules`.
- **Symptom:** One order that opened what two approved orders had closed was READY at once.
- **Cause:** `findReversedOrder` returned an order only if there was exactly one.
- **Fix:** It returns the first order that the steps undo, which `reverses` then names.
- **Cost:** Such an order waits for a second operator.
- **Test:** `OrderApprovalTest.requiresApprovalOfAnOrderThatUndoesTwoApprovedOrders` failed without the fix.
- **Rerun:** Not run on a real cluster.
