# field-154: Trips in an RTU's backlog were lost (partly open)

**Since 5.0.0,** the open case and its expected failure apply only to gateways of 4.0.0 during an upgrade. [The owner path](../field-path.md) merges no streams. The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the field path.
- **Symptom:** Of 2 or 3 trips and recloses that an RTU buffered during a link outage, only one was recorded.
- **Cause:** A backlog may repeat the movements up to the log time of its connection's snapshot. Events in the same report as the snapshot have that
  time too, so `MovementSequence` took the backlog's later events for repetitions of its earlier ones.
- **Fix:** The number of movements that a backlog can repeat is fixed when its first event is read.
- **Cost:** None known.
- **Test:** `StreamMergerTest.recordsEachTripOfABacklogThatArrivesWithTheSnapshotOnce` failed without the fix in its 3 cases with several trips.
- **Rerun:** On a real cluster, all 24 movements of 6 stations were recorded, in one run.

## Open: a takeover after a loss of the quorum

With the fix, 10 of 24 breakers still had 2 of their 4 movements, in both of two runs. The stations had a single active connection, and the replicas
were paused for 25 s. The active gateway acknowledged the first events when t2 expired. It was cut off when the replicas resumed, so the standby took
over and received the remaining events as a backlog.

`MovementSequence` takes the movements of each gateway for a prefix of one sequence, but this backlog starts after the acknowledged events. The
two parts overlay each other, and pairs of movements are lost. The readings are right, and the takeover ends the station's releases and voids its permits.

No fix was attempted. If the first gateway reports OPEN and CLOSED, and the backlog has OPEN and CLOSED, the leader cannot tell a repetition from a second
trip. A full fix needs the reports to carry time tags, or to say which events were acknowledged.

`StreamMergerTest.recordsTripsThatAnIsolatedGatewayAndTheBacklogOfItsSuccessorShare` is the expected failure, and has a control that passes.
