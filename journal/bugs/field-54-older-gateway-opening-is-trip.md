# field-54: with gateways of 3.1.0 at format level 4, commanded openings were trips

**Found.** By the third model-run test of the field, at RTUs that send no ACTCON or send the travel event first.

**Cause.** Such a gateway states no attribution, and the replicas then needed its acknowledgement while the breaker still read its original position.

**Fix.** The acknowledgement also counts within 300 ms after the breaker went from that position into travel (`CommandProgress.travelStartMs`).

The same branch credited a real trip to a command whose handshake had failed, because such a gateway acknowledges that too. Only that acknowledgement has a detail, and it no longer counts.

**Not fixable in the replicas.** Through such a gateway, an opening stays a trip at an RTU that operates on the select, or that reports the end position without travel before any confirmation.
The reports equal those of a real trip during a failed or delayed command.

**Cost.** One more component at format level 4.

**Test.** `MovementAttributionTest.attributesAnOpeningThroughAnOlderIec104Gateway`: two of its cases failed before, one for each error.

**Rerun.** The script and its control hold: 0 of 5 movements are uncommanded at each RTU.
