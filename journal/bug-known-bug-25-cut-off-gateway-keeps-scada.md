# Known bug 25: A gateway that is cut off from the replicas keeps the SCADA (open)

**Found by** the project's own fault runs.

**Symptom.** At an RTU that evicts no connection, the leader starts the standby, but the SCADA stays on the old gateway, which refuses its commands.

**Cause.** Only the leader tells a gateway that it was replaced. To the gateway, the partition looks like a lost quorum, in which it must keep relaying.

**Tried.** It was reproduced in the simulation. Closing the SCADA's connection without a leader was rejected on paper: it ends monitoring
when the quorum is really lost and the other gateway is down. A fix needs a channel between the gateways, which was not built.

**Test.** `GatewayChangeTest.gatewayThatIsCutOffFromTheReplicasReleasesTheScada` is the expected failure.
