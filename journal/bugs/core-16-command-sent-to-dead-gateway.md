# core-16 (= field-21): Commands were dispatched to a gateway that had died with the leader

**Found by** the model-run tests of the core and of the field path.

**Symptom.** For about 0.8 s after the loss of a site, openings at IEC 104 stations were DISPATCHED without a note, never sent, and ended IN_DOUBT.

**Cause.** A new leader inherits the logged active gateway and epoch, and bound commands to them without having heard from that gateway.

**Fix.** `CommandGate` holds each opening and each dispatch until the active gateway has answered the new leader. It logs the loss of that
station's link at once if the gateway has no session, and after its round trip plus 200 ms if it stays silent while another linked gateway answers. The
command then waits up to 150 ms for the takeover, and is otherwise `UNDELIVERABLE`.

**First attempt.** It covered only openings, and only a gateway without a session. A host that loses power leaves its session open.

**Second attempt (field-53).** It waited a fixed 200 ms. The model-run test of the change showed that a healthy gateway with a round trip of 300 ms then
lost its station, and a permit, in 4 of 6 leader changes. `GatewayChangeTest.newLeaderWaitsForTheRoundTripOfADistantGateway` shows that.
A 3.1.0 gateway reports no round trip, and still gets 200 ms. `new_leader_abandons_distant_gateway.py` now holds (0 of 6).

**Cost.** Those waits, only in a new term. A gateway that is merely slow loses a commanded station to the other one.

**Not covered.** Under a surviving leader, a gateway that turns silent gets commands until the leader follows the other one.

**Tests.** `OpeningDeliveryTest.opensAfterTheLeaderAndTheActiveGatewayCrash`, and
`GatewayChangeTest.bindsNoCommandToAGatewayThatFailedWithTheLeader`, whose six cases failed on the first attempt.

**Rerun.** `opening_lost_with_leader_and_gateway.py` and its control held (0 of 10 lost). `opening_sent_to_lost_site.py` held on the first attempt's build.
