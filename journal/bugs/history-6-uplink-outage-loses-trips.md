# The changes of an uplink outage were dropped

Found by the model-run test of recorded histories. After both gateways had lost the replicas for 8 s, a second trip had no record, and an
order closed on its old release.

**Cause.** An INTERRUPTED stream accepted only a snapshot, even if the resent reports had no gap. No gap ended a release.

**Fix.** Gap-free changes apply while the readings stay unknown, and a snapshot that bridges a gap ends the station's releases. The same
loss had three more places: changes before a stream's first watermark (`ChangeStream`), changes behind a gap that is left to the other
gateway (`DeferredSnapshot`), and changes that arrive after their gap was bridged (`BridgedGap`). Still a gap are a station link that opens
and closes while no leader is reachable, and deferred changes that a command status follows.

**Cost.** Operators must release again after a station's restart or another gap.

**Tests.** `SwitchReleaseTest`, `SharedStreamGapTest` and `StationLinkContinuityTest`. The script and its control hold: 4 of 4 movements,
both alarms, and 409.
