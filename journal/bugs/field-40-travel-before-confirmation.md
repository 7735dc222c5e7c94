# field-40: an opening was a trip if its travel event preceded the confirmation

**Found.** By the second model-run test of the field. At an RTU that starts the drive before it sends ACTCON, every commanded opening raised `TRIP` and stopped its order.

**Cause.** The fix of history-1 required the original position at the confirmation of the execute.

**Fix.** `MovementEvidence` keeps the attribution if the breaker read closed when the execute was sent, has shown only travel since, and that began at most 200 ms
before the confirmation. The end position before the confirmation still counts as a trip, because a trip during a delayed execute gives the same frames.

**Cost.** A trip that starts within one breaker travel before the station accepts the command is the command's, like one that starts directly after it.

**Test.** `Iec104PendingCommandTest.explainsTravelThatStartsDirectlyBeforeTheConfirmation`.

**Rerun.** The script and its control hold.
