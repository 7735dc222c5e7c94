# Known bug 16: Short needless unknown states (open)

**Found by** the project's own fault runs.

**Symptom.** If only the leader's gateway connections close, all stations are unknown until the handover. Shorter cases are a 9.6 kbit/s link
during switching, a double failure at a lag of 1.5 s, and a jump of log time.

**Cause.** The leader cannot tell closed connections from dead gateways; see [the rejected designs](recovery.md#closed-gateway-connections).

**Tried.** The first case was reproduced in the simulation. No fix was attempted, and the other three were not run again.

**Test.** `GatewayChangeTest.stationStaysKnownWhenOnlyTheConnectionsToTheLeaderClose` is the expected failure.
