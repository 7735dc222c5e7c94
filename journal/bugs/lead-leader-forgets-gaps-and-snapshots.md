# A new leader forgot bridged gaps and due snapshots

- **Found by:** The model-run test of the core, by reading. Both were reproduced in unit tests.
- **Symptom:** A trip and reclose in a gap of the station link had no record if the slower gateway delivered it to the next leader. A device stayed `COMMAND_PENDING`
  if the request for the snapshot that would clear it was lost with the leader.
- **Cause:** `BridgedGap` and the due snapshots were in the leader's memory alone.
- **Fix:** The entry that bridges a gap, or delivers a part of it, carries a `SkippedRange`, from which the next leader continues. A new leader requests a snapshot
  of each station with a pending device. New thresholds and point lists already survived a failover.
- **Cost:** Level 4 adds `Telemetry.skippedRanges`, and stores the switch positions from before a station's last gap. Each term costs one more snapshot of such a station from each gateway.
- **Tests:** `SharedStreamGapTest.recordsASkippedTripOnceAcrossLeaderChanges` and `DueSnapshotTest.requestsASnapshotOfAStationWithAPendingDeviceFromANewLeader` failed without the fix.
- **Rerun:** The lead has no script.
