# proxy-110, proxy-111, proxy-112: Faults of the dial suspension

**Found by** the model-run test of the fix of [field-20](field-20-standby-evicts-active-connection.md). proxy-110 was a regression of that fix.

| Bug | Symptom and cause | Fix | Test, which failed without it |
| --- | --- | --- | --- |
| proxy-110 | An ordinary RTU accepted and closed connections while it restarted. That counted as evictions, and its standby stayed suspended. | Only the loss of a started connection counts. | `SingleActiveConnectionTest.standbyConnectionReturnsAfterTheOutstationClosedEachNewOne` |
| proxy-111 | A slow uplink caused no takeover, because only a connected standby was compared with it. | A suspended one is too. | `SingleSocketOutstationTest.suspendedGatewayTakesOverFromOneWithASlowUplink` |
| proxy-112 | A standby that restarted without the replicas knew no suspension, and evicted without end. | Without a leader, a gateway does not dial while the other one is active and has one. | `SingleSocketOutstationTest.standbyThatRestartsWithoutTheReplicasStopsEvicting` |

**Cost,** from reading. No format or message changes. A gateway without a leader opens no standby connection while the other one is active and has a leader, even at an ordinary RTU, so
a takeover then needs a new connection. At a single-socket RTU, a takeover for a slow uplink ends the SCADA's connection.

**Not covered.** proxy-112 remains if the gateways cannot reach each other either. An ordinary RTU that ends three started connections, each just as the other
gateway connects, can still leave its standby suspended until its next restart. That standby dials to take over.

**Rerun.** The scripts of proxy-110 (0 of 6 stations without a standby), proxy-111 (fresh in 100 of 100 samples) and proxy-112 (no new connection in 30 s) held.
