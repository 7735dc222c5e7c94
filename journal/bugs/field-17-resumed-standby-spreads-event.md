# A resumed standby made a settled switch read in travel

**Removed** by [the owner path](../field-path.md), on which gateways exchange no events. Both tests were deleted; `PollingGatewaysTest.ignoresTheOldEventOfAResumedGateway` has a resumed gateway. The rest describes the path of 4.0.0.

Found by the model-run test of the field. After a pause of 20 s, the standby shared an old INTERMEDIATE event, which the followed gateway
adopted.

**Cause.** Gateways assumed that the other one lags by less than 15 s, but a resumed process still reads its buffered frames.

**Fix.** An event that is read in a backlog, or 15 s after the last answered poll was sent, is shared as `mayBeOutdated`. A gateway that has
seen that object change on its connection ignores it.

**Cost.** Level 4 adds `ObjectEvent.mayBeOutdated`.

**Tests.** `Iec104BacklogTest.marksAnEventThatWaitedDuringAPause` and `prefersItsOwnChangeToAnOutdatedEventOfTheOtherGateway`. The script
and its control hold: 0 of 8 RTUs.
