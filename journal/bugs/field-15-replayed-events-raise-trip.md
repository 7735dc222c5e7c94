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
