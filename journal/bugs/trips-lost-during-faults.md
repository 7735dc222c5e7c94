# trips-lost-during-faults: Some trips and recloses during faults are not recorded (open)

- **Found by:** [`FieldPathComparison`](../field-path.md#measurements), with 834 trips and recloses for each kind of RTU during continuous random faults.
- **Symptom:** 57 were missing with `perConnection`, 50 with `exclusive` and 66 with a shared queue. No reading was wrong. Release 4.0.0 lost 50 with `perConnection`.
- **Trace:** With the permit-keeping handover and the rule for [standbys that do not hear the leader](../field-path.md#needless-takeovers), `perConnection` loses 53. A temporary trace of every received event
  found 61 trips without a tagged record, of which polls had shown the rest: 36 reached no gateway, 24 only a listening standby, and one only an owner during a planned stop. The other two kinds were not traced.
- **Cause:** A standby keeps its events in memory until it gets a grant.
- **Test:** `OwnerMovementSimulationTest.recordsATripThatOnlyTheStandbyHasReceived` is expected to fail if the standby is killed. Its control passes.

| Option, none built | Objection |
| --- | --- |
| The standby uploads every event | It can precede the owner's confirmation of a command, which makes a false trip. |
| It uploads them while it has no leader | After every lost quorum its upload can precede the owner's. The event then meets the old reading, and the trip is recorded twice. |
| It saves them, and only its next process uploads them | It would cover a killed standby, with that risk only after a restart. It needs a second kind of saved file. |
