# Repeated events were journaled as a trip

**Since 5.0.0,** only time tags identify a repeated event. An untagged one in an initial backlog is `POSSIBLE` and counts as a trip, so the case below shows again at an RTU without tags.
This regression is open. `OwnedStreamTest.backlogThatRepeatsRecordedMovementsIsNoTrip` is expected to fail without tags, and passes with them.
The fix of 4.0.0, which follows, could hide a real trip.

Found by the model-run test of the field. After a rolling restart of the gateways, a commanded opening was recorded again without a command.

**Cause.** The initial backlog counted as ended after a fixed 2 s.

**Fix.** It lasts until a poll finds the connection idle, or for 60 s. Its events are matched with the movements that were logged while that
gateway was away.

**Cost.** For those 60 s, on a connection that is never idle, an earlier movement that the RTU does not repeat can explain a real trip and
reclose that no poll sees.

**Tests.** `Iec104BacklogTest.endsABacklogOnlyOnceTheStationIsIdle` and `StreamMergerTest.recordsOnlyThePartOfABacklogThatTheLogLacks`. The
script and its control hold: 0 of 5.

## Why it stays open

The successor gets an untagged opening and close after its takeover, and every poll shows the breaker closed. A real trip with a fast reclose gives the same frames, so the record is `POSSIBLE`, and counts as a trip.

| Option, none built | Objection |
| --- | --- |
| Match the backlog with the movements that were logged while that gateway was away, as 4.0.0 did | At an RTU that repeats nothing, an earlier command hides a real trip. |
| Count only the events that were queued before the connection started | Replies overtake events, so nothing marks that boundary. |
| Report a restarted gateway as linked only once its listening connection has drained | It would protect a rolling restart that waits for the links. But a standby does not poll, so at a station that is never quiet it cannot tell. |
