# field-191: A gateway without a leader acknowledged a trip that the cluster did not have

**Removed** by [the owner path](../field-path.md), which acknowledges only what is committed or synced: `PollingGatewaysTest.isolatedOwnerRecordsTheEventsThatItAcknowledgesAcrossItsRestart`. field-171 is gone too. The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the fix for field-171, which caused it.
- **Symptom:** An RTU with one event queue sent its events to a standby that was cut off from the replicas. A released breaker reclosed and
  tripped again within 60 ms, and the standby was killed 3 s later. At two of three stations both movements were lost and the release survived.
  An order then closed one of those breakers.
- **Cause:** Where both gateways poll, one without a leader acknowledged events without a commit once a reply had confirmed them. A reply shows
  only the final position, so the change and the change back were in that gateway's memory alone, and the RTU did not repeat them.
- **Fix:** The fix for field-171 is undone. A polling gateway withholds the acknowledgement until the commit, or until t2 expires.
- **Cost:** field-171 is open again. No message has changed.
- **Test:** `PollingGatewaysTest.isolatedGatewayWithholdsTheAcknowledgementOfConfirmedEventsUntilT2` failed before the undo.
- **Rerun:** In one run, all three releases ended and the order was refused. One station recorded 5 movements instead of 3, as one also did
  in each of two runs before the fix for field-171.
- **Not changed:** From the code, such events are still lost if the isolated gateway fails after t2 has forced their acknowledgement. A gateway
  that proxies the SCADA's connection still acknowledges confirmed events without a leader, as it did before.
