# field-4: Openings were refused after the followed gateway stopped

**Found by** the model-run test of the field path.

**Symptom.** Up to 12 of 13 openings were `UNDELIVERABLE`, although the other gateway polled their stations.

**Cause.** The leader adopts another stream only with a poll that is newer than the applied data. The standby's next poll could be 1.5 s away, and an opening waits 150 ms.

**Fix.** A snapshot request makes the gateway poll at once.

**Cost.** One more poll for each snapshot request.

**Not covered.** On a link whose round trip is near 150 ms or longer, that poll is too late; see [field-13](field-13-stale-after-gateway-failure.md).

**Test.** `OpeningDeliveryTest.standbyPollsAtOnceForATakeover`.

**Rerun.** `opening_after_gateway_failure.py` (0 of 19 refused) and its control held.
