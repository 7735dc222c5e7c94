# Trips in a backlog, or after a lost event, were not journaled (known bug 31)

Found by the model-run review of the project's records. A trip and reclose between polls had no record for 2 s after a backlog began, or for
15 s after a lost event.

**Cause.** The gateway cannot tell a new movement from a repeated or overtaken one, and dropped both.

**Fix.** Backlog events reach the leader as `backlogPosition`, and it records those that no logged movement explains. An idle connection
(`IdleDetector`) ends the wait for a lost event after 2 s.

This is a partial fix. In those 2 s, or for 15 s on a connection that is never idle, the events of a trip and reclose equal a refresh
followed by the overtaken event, and stay unrecorded. Counting every such event gave false movements (see [unconfirmed
events](unconfirmed-events.md)). The rate limit of archived movements is unchanged.

**Cost.** Level 4 adds `PointChange.backlogPosition` to the gateway protocol.

**Tests.** `Iec104BacklogTest` and `StreamMergerTest`. The bug has no script.

**Failed attempt.** Forgetting all overtaken events on an idle connection recorded a false trip for an RTU that holds its events back
(`ProxyTransparencyTest.eventsThatAReplyHasOvertakenRaiseNoTrip`). The wait now ends only at an event that cannot be the overtaken one.
After an even number of lost events of one switch, it therefore still lasts 15 s.

**Time tags.** An event whose tag is at least 2 s later than the overtaking reply now ends the wait, also on a busy connection and after an even number of lost events
(`Iec104BacklogTest.stopsWaitingForALostEventOfABusyStationAtALaterTimeTag`). An RTU whose clock is over 2 s ahead can then give a false trip if its events are delayed too.

**Still open.** In the first 2 s, or without valid tags, OPEN and CLOSED events after a reply that showed CLOSED are the same frames for a trip and reclose as for a refresh
and the overtaken event. Only a bound on the RTU's clock or its queue could tell them apart, and the protocol gives neither. It takes an event that was lost without an overflow signal.
