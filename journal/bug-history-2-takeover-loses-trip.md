# A gateway takeover lost a trip and reclose (history-2, orders-18)

Found by the model-run tests of recorded histories and of orders. While the followed IEC 104 gateway hung or was cut off, a trip and reclose
left no movement or alarm, and an order continued.

**Cause.** The leader discarded the standby's reports, and took over with a snapshot alone.

**Fix.** `StreamMerger` reads both streams. Positions alternate, so a count identifies each movement of a switch (`MovementSequence`); a
gateway matches a known movement until its watermark is about 2 s past it. What the followed stream skipped is logged as passed positions,
never as readings. Releases end unless the new stream was contiguous since the last logged watermark.

The first version lost trips at the failover of a single active connection, because it let every earlier movement explain the station's
backlog. Deciding that by the freshness of the followed stream also failed, for a paused gateway. It now depends on when the gateway last
had a link.

A one-off simulation compared the log with 4 trips and recloses at each station under overlapping random faults, for 300 seeds. Missing
movements include those that no gateway received, and those that a killed gateway took with it.

| Stations | Movements | Missing before | Missing after | Duplicated before | Duplicated after |
| --- | --- | --- | --- | --- | --- |
| IEC 104 | 4,800 | 964 | 534 | 2 | 16 |
| Station link | 2,400 | 234 | 130 | 0 | 0 |

**Cost.** Unlogged changes are in the leader's memory, so a leader change during a takeover can lose a trip (releases then end) or record it
twice. So can an event backlog of over 2 s at one gateway alone record it twice. Level 4 adds `Telemetry.stationsWithGap`. The leader's time
for the standby's reports was not measured.

**Tests.** `StreamMergerTest`, and `MovementSimulationTest`, in which 4 of 6 faults failed before. Both scripts and their controls hold:
both movements, the alarm, and 409.
