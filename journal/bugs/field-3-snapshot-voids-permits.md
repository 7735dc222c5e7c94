# A periodic snapshot voided permits

Found by the model-run test of the field. Each snapshot on an open station link made the station briefly UNREACHABLE.

**Cause.** It ended the stream, and the next one appeared only with its first echo.

**Fix.** A snapshot with the stream's epoch, incarnation, sequence number, points and readings keeps the stream.

**Cost.** None.

**Tests.** `StationLinkContinuityTest.keepsTheLinkUpThroughASnapshotThatChangesNothing`. The script and its control hold: 0 of 10.
