# core-14 = field-8: a switch stayed COMMAND_PENDING after its command

**Found.** By the model-run tests of the core and the field, after the gateway that had reported the device failed.

**Cause.** Only a snapshot clears a pending device, and only that gateway sent one.

**Fix.** A command status at a station with pending devices makes a snapshot of the reporting gateway due.

**Cost.** One more snapshot in that case.

**Test.** `PendingCommandTest.requestsASnapshotFromAnyGatewayThatReportsTheEndOfACommandWithoutAPermit`.

**Rerun.** core-14 and field-8 held.
