# Known bug 16: Short needless unknown states (open)

**Found by** the project's own fault runs.

## Closed connections to the leader

If only the leader's gateway connections close, all stations are unknown until the handover. The leader cannot tell closed connections from dead gateways;
see [the rejected designs](../recovery.md#closed-gateway-connections). It was reproduced in the simulation, and no fix was attempted.
`GatewayChangeTest.stationStaysKnownWhenOnlyTheConnectionsToTheLeaderClose` is the expected failure.

## 9.6 kbit/s with TLS

A station of 110 points is briefly stale while it switches. That is no regression: the performance page of 3.1.0 reports it, from
[a run with an age of 2.11 s](../real-outstations.md#96-kbits). A command's responses and events do not fit between two replies.

**Tried.** Polling sooner, on the simulated line of `Iec104SlowLineTest`:

| Line | Poll interval (ms) | Greatest age (ms) |
| --- | --- | --- |
| plaintext | 900 | 1,911 |
| TLS | 900 | 2,056 |
| TLS | 800, 500 | 2,012 |

From 800 ms the line is saturated. It is still stale, so the schedule was left as it is.
`Iec104SlowLineTest.staysFreshWithTls` was the expected failure, and passes in 5.0.0.

## Other cases

A double failure at a lag of 1.5 s, and a jump of log time, were not run again.
