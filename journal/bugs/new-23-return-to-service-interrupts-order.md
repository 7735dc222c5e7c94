# new-23: A return to service marked the finished outage order as interrupted

- **Found by:** A model-run test of 4.0.0.
- **Cause:** A read of an order marked every done step whose switch had moved since.
- **Fix:** After the end of an order, only a movement without a command counts.
- **Test:** `OrderProgressTest.marksOnlyAnUncommandedMovementAfterTheEndOfAnOrder` failed before.
