# proxy-121: The upgrade steps did not open the port between the gateways

**Removed** by [the owner path](../scada-proxy.md#the-proxy-on-the-owner-path), on which the gateway's disk suffices: `EventThroughputTest.busyStationWithoutAMasterIsFreshIfTheGatewaysCannotReachEachOther`. The rest describes the path of 4.0.0.

**Found by** the model-run test of the exchange of events.

**Symptom.** Behind the firewall of 3.1.0, with 40 ms to the leader, 400 events a second and no SCADA, a station was stale in two thirds of the samples.

**Cause.** The gateway withholds its acknowledgement until another process has an event, and only the distant leader was reachable.

**Fix.** An upgrade step. Acknowledging earlier would lose events again (known bug 10). The link's problem text still blames the poll.

**Test.** `EventThroughputTest.busyStationWithoutAMasterIsFreshOnlyIfTheGatewaysReachEachOther` has that case. It passes with the port open. With the port blocked
the station still turns stale, which is marked as expected to fail.
