# false-trip: A commanded IEC 104 opening is recorded as a trip (open)

**Since 5.0.0,** only the first case below is open, and only if the event lacks the cause 11. Its expected failure is `MovementCauseSimulationTest.recordsAnOpeningByItsCauseIfItsGatewayIsKilledBeforeTheConfirmation`.
On [the owner path](../field-path.md), the second passes as `attributesAnOpeningAtALaggingStation`. It cannot be fixed: a trip beside a lost execute gives the same frames.

A fault check of 60 faults on 30 mixed RTUs recorded 70 commanded openings as trips. Many were openings in a quarantine, where no reply shows the original position.
An event of travel after the acceptance now proves the command, if the last poll found no backlog (`attributesAnOpeningInAQuarantineByItsTravel`). The first version demanded an idle line, which no station of the fault check ever has:
its 200 faults still had 105 such trips at the two stations with a cache of 5 s. An event of the open position alone
does not, because it can be a refresh after a trip that the cache hides. Most others were at lagging stations that operate on the select, which the specification counts as trips.

The rest describes the path of 4.0.0.

**Found by** the model-run recorded check, in three cases of two runs with faults, and by the model-run test of the core without a fault (core-151).

**Symptom.** The error is on the safe side: it raises `TRIP`, and plans need a release.

**Causes.** A one-off simulation dispatched an opening at offsets of -3 s to 0.4 s to a pause, cut, reset or lag, at nine kinds of RTU. Of the cases that were traced:

| Case | Evidence | Test in `MovementCauseSimulationTest` |
| --- | --- | --- |
| The gateway or its connection ends before the confirmation is read | None. It is a trip by the specification. | `recordsAnOpeningAsATripIfItsGatewayIsKilledBeforeTheConfirmation` passes |
| The leader follows the other gateway before the acceptance is reported: after a pause or cut of 0.7 s, or at a station that lags by 1.5 s | The commanding gateway has the proof. `TelemetryFilter.addStandbyCommand` drops it, because it has no order relative to the followed readings. After a pause it arrives later than the movement. | `attributesAnOpeningAtALaggingStationOnlyWithoutAChangeOfGateway` is expected to fail |
| core-151: both gateways poll, and the commanding one's link is 100 ms slower. No fault is needed. | Its own connection shows the confirmation before the events. But it has adopted the other gateway's event by then, which `MovementEvidence` takes for an earlier movement. | [Fixed](core-151-slower-link-records-trip.md) |

**Failed attempt at core-151.** The opening was the command's if the connection was idle, showed no change before the confirmation, and had its own OPEN event within 2 s.
That attributed 96 of 96 simulated openings. It also credited a real trip to the command, which is recorded as a trip without it: the trip preceded a direct execute by about 1 ms, and the RTU queued its
event behind the confirmation. With equal links such a trip is credited too, because nothing shows its order. The change was dropped, because a hidden trip is the worse error.

**Rejected for the change of gateway.** The leader could take the proof if no movement was logged since the dispatch. The gateway can retract it, as after a negative termination, and a real
trip on the followed stream can overtake that retraction.

**At a busy station, 1.5 s after a takeover,** the travel does not prove the opening yet; after 3 s it does. a78cd68b had lengthened that test's wait, which a second reader noticed.
`attributesAnOpeningAtABusyStationSoonAfterItsTakeover` now expects the failure.
A trace shows the cause: on a line with an event every 50 ms, `StartBarrier` delays the first poll for 1.1 s, and the opening precedes it. Without a poll, nothing shows the original position or an empty queue,
so the queued events of a trip would give the same frames. The opening is recorded as uncertain, with its `commandInDoubt`. Holding the opening back for that poll was rejected, because an opening must not wait.
