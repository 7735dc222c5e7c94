# core-41, core-42: a close and trip were lost in the first minute of an IEC 104 connection

**Since 5.0.0,** this applies only to gateways of 4.0.0 during an upgrade, and so does the expected failure of core-42. On [the owner path](../field-path.md), a takeover or a new connection ends the releases, and an untagged event of a backlog is recorded as `POSSIBLE`. The test in `Iec104BacklogTest` was deleted.

**Found.** By the second model-run test of the core. After a leader change (core-41) or a link outage with a trip (core-42), a close onto the fault and its trip left
no movement. The release survived, and an order closed again.

**Cause.** On a connection that is never idle, the gateway marks all events of the first 60 s as a possible backlog. A new leader did not know when that
backlog began, and took every such position for a repetition. The same leader matched them with the trip of the outage, which the RTU never repeated.

**Fix.**

- A switch's event ends the backlog if its time tag is at least 2 s later than the first reply, and at most 2 s ahead of the gateway's clock.
- A leader that has not seen the start of a backlog records its movements.
- If a close of a released switch is still taken for a repetition, the station's releases end.

**Cost.** A leader change during a real backlog can record a trip twice. A repeated close can end releases needlessly.
An RTU whose clock is over 2 s ahead can have a queued trip recorded twice. Without valid time tags, the movements of core-42 are still not recorded, and only the releases end.

**Tests.** `StreamMergerTest.recordsATripInABacklogThatBeganInAnEarlierTerm` and `endsAReleaseIfARepeatedTripMayBeANewOne`; `Iec104BacklogTest.endsTheBacklogOfABusyStationAtAnEventWithALaterTimeTag`.

**Rerun.** Both scripts and their controls hold, each with 16 of 16 movements and status 409. Before time tags were used, core-42 had no movement, but no release survived.

## Why core-42 cannot be fixed without time tags

The breaker tripped during an outage, the first reply shows OPEN, and untagged events CLOSED and OPEN follow on a connection that has not been idle. Two histories give these frames at the same times:

| | The breaker | The RTU |
| --- | --- | --- |
| A | tripped once | kept a refresh of CLOSED and the trip in its queue, behind the measurements of the outage |
| B | tripped, and was closed onto the fault after the reconnection | kept no event of the outage |

Both RTUs conform. An overflow signal does not separate them, because it says that some events were lost, and not which. Replies overtake the queue, so no poll or read marks its end. Only an
idle connection or a later time tag does, and the gateway uses both. The other gateway had the same outage; if it had a link, the leader has its reports too. Elapsed time proves nothing, because the queue's length is
unknown: a fixed 2 s [recorded false trips](field-15-replayed-events-raise-trip.md), and the limit of 60 s only moves the error from B to A.

Any rule thus omits two movements in B or invents two in A. The release ends in both, so no order closes again.
`StreamMergerTest.recordsANewTripIfTheStationRepeatsNoTripOfTheOutage` is B, and is expected to fail.
