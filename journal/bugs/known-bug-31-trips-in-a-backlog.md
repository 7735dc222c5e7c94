# Trips in a backlog, or after a lost event, were not journaled (known bug 31)

**Since 5.0.0,** `MovementRecorder` of [the owner path](../field-path.md) makes this choice, and the case without time tags is still open. Its expected failure is
`OwnedStreamTest.tripAndRecloseDirectlyAfterLostEventsPassForThem`. The two named tests of `Iec104BacklogTest` were deleted. The rest describes the path of 4.0.0.

Found by the model-run review of the project's records. A trip and reclose between polls had no record for 2 s after a backlog began, or for
15 s after a lost event.

**Cause.** The gateway cannot tell a new movement from a repeated or overtaken one, and dropped both.

**Fix.** Backlog events reach the leader as `backlogPosition`, and it records those that no logged movement explains. An idle connection
(`IdleDetector`) ends the wait for a lost event after 2 s.

This is a partial fix. In those 2 s, or for 15 s on a connection that is never idle, the events of a trip and reclose equal a refresh
followed by the overtaken event, and stay unrecorded. Counting every such event gave false movements (see [unconfirmed
events](../unconfirmed-events.md)). The rate limit of archived movements is unchanged.

**Cost.** Level 4 adds `PointChange.backlogPosition` to the gateway protocol.

**Tests.** `Iec104BacklogTest` and `StreamMergerTest`. The bug has no script.

**Failed attempt.** Forgetting all overtaken events on an idle connection recorded a false trip for an RTU that holds its events back
(`ProxyTransparencyTest.eventsThatAReplyHasOvertakenRaiseNoTrip`). The wait now ends only at an event that cannot be the overtaken one.
After an even number of lost events of one switch, it therefore still lasts 15 s.

**Time tags.** An event whose tag is at least 2 s later than the overtaking reply now ends the wait, also on a busy connection and after an even number of lost events
(`Iec104BacklogTest.stopsWaitingForALostEventOfABusyStationAtALaterTimeTag`). An RTU whose clock is over 2 s ahead can then give a false trip if its events are delayed too.

## Why the rest cannot be fixed

A reply shows CLOSED without an event, and the events OPEN and CLOSED follow within 2 s, or without valid tags. Two histories give these frames, byte for byte and at the same times:

| | The switch | The RTU |
| --- | --- | --- |
| A | closed once | sent a queued refresh of OPEN, and then the event of the close, which the reply had overtaken |
| B | closed, tripped and reclosed between two polls | lost the event of the first close, without an overflow signal |

Any function of the frames records the same for both, and so either invents a trip in A or omits one in B. Nothing else separates them:

- Later frames are equal: the switch is closed and the queue is empty in both.
- No request helps. A read or interrogation returns the present value, and IEC 104 has no request for the queue's content or for event numbers.
- Replies have no time tag, so ordering an event's tag against one needs a bound on the RTU's clock. The fix uses 2 s.
- The other gateway gets the same frames, or none.

B breaks the documented assumption that a station reports every change or signals an overflow, and A does not, so A is assumed. Recording B was tried, and
[gave false movements](../unconfirmed-events.md#false-movements). In both, the point is unknown meanwhile, which voids its permits.
`Iec104BacklogTest.reportsAMovementDirectlyAfterALostEvent` is B, and is expected to fail.
