# new-25: An order that opened and reclosed a breaker made the next opening a reversal

- **Found by:** A model-run test of 4.0.0.
- **Cause:** A switch remembered only the last movement of an approved order.
- **Fix:** From format level 5, an order that returns a switch to where it found it leaves no approved move.
- **Test:** `OrderApprovalTest.findsNoReversalOfAnOrderThatReturnedItsSwitch` failed before.
