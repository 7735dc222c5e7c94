# A removed point stayed fresh

Found by the model-run test of the field. After a station removed a disconnector from its list, that kept its last position, and a live
conductor was earthed.

**Cause.** The snapshot with the new list was left to the other gateway because it followed a gap, and that gateway's snapshot was then too
old.

**Fix.** A snapshot whose points differ from the applied ones is never left to the other gateway, and is requested again if it is too old.
This test needs no memory, so it survives a failover.

**Cost.** Such a snapshot can bridge a gap, which voids the station's permits and ends its releases.

**Tests.** `DueSnapshotTest.leavesNoChangeOfThePointListToTheOtherGateway`. The script and its control hold: 0 of 18 removals.
