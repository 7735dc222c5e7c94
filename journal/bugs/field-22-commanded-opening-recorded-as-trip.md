# field-22: commanded openings were recorded as trips

**Found.** By a model-run fault check after the fix of history-1: 74 recorded trips for 8 real ones. 59 were at an RTU that operates on the
select, and 9 at one with a stale cache.

**Cause.** The gateway attributed an opening only after a confirmed execute, with the breaker reading closed. The first RTU rejects every execute as busy.
At the second, a breaker that has just closed is unknown for 5 s.

**Fix.** `MovementEvidence` accepts two more proofs.

- The select was confirmed while the breaker read closed, the execute was not, and the station terminates the command with success
  before the opening is reported. A termination that an earlier command still awaits does not count.
- The breaker's latest event on this connection is CLOSED, the connection was idle at the last poll, and an OPEN event follows the confirmation within 2 s.

**Not fixable.** These stay trips, because a real trip gives the same frames:

- an RTU that operates on the select and sends no termination, or whose select is not confirmed in time;
- an opening while replies contradict the close, on a connection that is never idle. A close onto a fault with a queued trip event looks the same.
  The fault check's stations are that busy, so its stale-cache cases remain.

**Cost.** One more command report at an RTU that operates on the select. No format changes.

**Tests.** `Iec104PendingCommandTest` and `MovementCauseSimulationTest`: 6 cases failed before. The others hold that a trip is not attributed.
`TRIP_RECORDS` of the fault check now also requires the permit on a commanded opening (`TripRecordCheckTest`), and finds 13 violations in the first record.

**Rerun.** A run with the same grid and kinds of fault recorded 17 trips for 7 real ones, and no violation in 35 judged commanded openings.
Of the 10 others, 4 were at stations that lagged by 2.2 s, and 6 followed a close that no reply had confirmed, 5 of them at the stale cache.
