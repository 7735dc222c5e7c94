# A gateway takeover lost a trip and reclose (history-2, orders-18)

**Since 5.0.0,** only the first case under [Open](#open) remains, for gateways of 4.0.0 during an upgrade. The second is fixed: a gateway [saves the reports of its station links](../field-path.md#the-station-links-reports).
[The owner path](../field-path.md) replaces the rest for IEC 104. `UnloggedReports` is gone, and its test became `MovementSimulationTest.recordsATripThatOnlyTheStandbyHasReceived`.

Found by the model-run tests of recorded histories and of orders. While the followed IEC 104 gateway hung or was cut off, a trip and reclose
left no movement or alarm, and an order continued.

**Cause.** The leader discarded the standby's reports, and took over with a snapshot alone.

**Fix.** `StreamMerger` reads both streams. Positions alternate, so a count identifies each movement of a switch (`MovementSequence`); a
gateway matches a known movement until its watermark is about 2 s past it. What the followed stream skipped is logged as passed positions,
never as readings. Releases end at every takeover ([field-150](field-150-release-survives-takeover.md)).

The first version lost trips at the failover of a single active connection, because it let every earlier movement explain the station's
backlog. Deciding that by the freshness of the followed stream also failed, for a paused gateway. It now depends on when the gateway last
had a link.

A one-off simulation compared the log with 4 trips and recloses at each station under overlapping random faults, for 300 seeds. Missing
movements include those that no gateway received, and those that a killed gateway took with it.

| Stations | Movements | Missing before | Missing after | Duplicated before | Duplicated after |
| --- | --- | --- | --- | --- | --- |
| IEC 104 | 4,800 | 964 | 534 | 2 | 16 |
| Station link | 2,400 | 234 | 130 | 0 | 0 |

**Cost.** Unlogged changes are in the leader's memory, so a leader change during a takeover can record a trip
twice. So can an event backlog of over 2 s at one gateway alone record it twice. Level 4 adds `Telemetry.stationsWithGap`. The leader's time
for the standby's reports was not measured.

**Tests.** `StreamMergerTest`, and `MovementSimulationTest`, in which 4 of 6 faults failed before. Both scripts and their controls hold:
both movements, the alarm, and 409.

## A leader change before the takeover

A trip that only the standby had reported was acknowledged, and then lost with the leader. `BatchCommitted.unloggedDevices` (level 4) now names the switches with
such a movement, and the gateway sends their reports again to a new leader (`UnloggedReports`). `MovementSimulationTest.recordsATripThatOnlyAKilledLeaderHadReceived`
failed on all 4 seeds before. A 3.1.0 gateway keeps nothing.

Another one-off simulation ran 100 seeds of overlapping faults, without those that keep an event from both gateways or kill a gateway. Each station had 800 movements.

| Version | Missing, IEC 104 | Duplicated, both gateways poll | Duplicated, single active connection |
| --- | --- | --- | --- |
| Nothing is kept | 0 | 22 | 0 |
| Every unlogged movement is kept | 0 | 72 | 0 |
| Not those that a new leader may already have logged (chosen) | 0 | 24 | 0 |

The station link missed 2 in each, which we did not trace.

## Logged cursors

A new leader could not tell whether the standby's trip was one that the log already had. It recorded it at a takeover, which duplicated it, and did not have the
gateway keep it, which lost it at a second leader change.

The entry that logs or matches a movement now carries a `MovementCursor` for each gateway: the sequence number up to which the log has that stream's movements of the switch,
and how many logged ones it has yet to show. The next leader continues the count from there.

A one-off simulation ran 200 seeds with 4 trips and recloses at each station. Each trip met two leader kills and one gateway's pause, partition or slow uplink. Each station had 1,600 movements.

| Station | Duplicated before | Missing before | Duplicated or missing after |
| --- | --- | --- | --- |
| Both gateways poll | 12 | 0 | 0 |
| Single active connection, with [its own fix](lead-unconfirmed-trip-at-takeover.md) | 0 | 2 | 0 |
| Station link | 0 | 0 | 0 |

**Cost.** Level 4 adds `Telemetry.movementCursors`, and stores up to one cursor for each gateway and moved IEC 104 switch. The standby's report of a movement can need
an entry of its own. Its effect on speed was not measured.

**Tests.** Four tests of `StreamMergerTest` failed before: `recordsATripOnceIfTheStandbyReportsItOnlyToTheNextLeader`, `recordsATripOnceIfTheStandbySendsItToTwoLeaders`,
`recordsATripOfTheStandbyAfterTwoLeaderChanges` and `recordsOnlyTheSecondOfTwoTripsThatTheStandbyReportsToTheNextLeader`.

**Rerun.** history-2, history-5, history-6, field-14, field-15 and their controls held on a real cluster.

**Limits.** A gateway has no cursor before its first report of a connection, and a cursor does not say which movements an RTU will repeat in a backlog. A leader change
in those cases still prefers a duplicate to a loss.

## Open

Both cases are expected failures, each with a control that passes.

- `StreamMergerTest.recordsATripOnceIfTheBacklogOfANewConnectionRepeatsIt`: the leader changes between the snapshot of a new connection and the events that the RTU repeats on it.
  The new leader cannot date the start of that backlog, and records the trip again.
- `MovementSimulationTest.recordsATripThatOnlyAnIsolatedGatewayHasReceived`: the only gateway that reaches a station reaches no replica, receives a trip and reclose, and is killed.
  The events were only in its memory, and neither a station link nor an RTU with a queue for each connection repeats them.
