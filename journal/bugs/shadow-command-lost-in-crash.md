# shadow-command-lost-in-crash: A gateway's crash can turn a relayed opening into a trip (open)

- **Found by:** Reading; see the [next steps of the proxy](../scada-proxy.md#next-steps).
- **Cause:** The commands that shadow mode relays are reported from memory, and are no records of the write-ahead log. The movement's event is one, so it can outlive its command.
- **Effect:** The opening counts as a trip, which is the stricter reading. It needs a crash before the leader has the report, and applies to DNP3 too.
- **Why a record alone is no fix:** It arrives after the next owner has logged the movement, so the state would have to change the cause of a logged movement. Awaiting the late command instead could hide a later trip.
- **Test:** `ShadowVerificationTest.executeIsLostWithAGatewayThatHasNoLeader` is expected to fail.
