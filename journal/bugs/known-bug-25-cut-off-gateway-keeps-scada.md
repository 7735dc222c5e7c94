# Known bug 25: A gateway that was cut off from the replicas kept the SCADA

**Found by** the project's own fault runs.

**Symptom.** At an RTU that evicts no connection, the leader started the standby, but the SCADA stayed on the old gateway, which refused its commands.
At any RTU, the SCADA's next STARTDT activated the cut-off gateway again, once a minute.

**Cause.** Only the leader told a gateway that it was replaced. To the gateway, the partition looked like a lost quorum, in which it must keep relaying.

**Fix.** Gateways with single active connections dial each other's station address, which the leader distributes. Four times a second each names
the stations for which it is active, once it has had a leader for 3 s. A gateway that has had no leader for 2 s closes its connection to
such a station, and with it the SCADA's. It does not start again while the other one names the station.

**Rejected.** Closing the SCADA's connection whenever there is no leader ends monitoring when the quorum is really lost and the other gateway is down.

**No fix is possible** for a gateway that reaches neither a replica nor the other gateway. It receives exactly what it would if all of them were
down, and in that case it must keep the SCADA.

**Cost.** `AddressReport` and `PeerAddresses` at format level 4, and `PeerStatus` between gateways. The station port must be open to the other gateways.
A removed gateway is dialed once a second until the replicas and gateways have restarted.

**Tests.** `IsolatedGatewayTest`. It replaces an expected failure of `GatewayChangeTest` with the same fault.
With both uses of the peer's status in `ActivationAgent` disabled, 3 of its 8 cases failed: both of `refusesTheScadaAfterARestartOfEitherGateway`, and
`releasesTheScadaAndDoesNotTakeItBack` at an RTU that does not evict connections.

**Rerun.** On a real cluster, the SCADA was disconnected 2.1 s after the partition and opened a breaker through the backup. Before the fix it was
still connected after 15 s. With both gateways cut off, it stayed connected.
