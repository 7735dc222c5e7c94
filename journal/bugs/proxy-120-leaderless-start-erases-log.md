# proxy-120: A standby without a leader erased a log that it could have had

**Removed** by [the owner path](../scada-proxy.md#the-proxy-on-the-owner-path), on which a start without a leader inherits no events. They go to the journal, with an alarm:
`EventSurvivalTest.standbyThatTheMasterStartsWithoutALeaderLeavesTheEventsToTheJournal`. The test below was deleted. The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the exchange of events between gateways.
- **Symptom:** The standby was cut off from the replicas, and the SCADA started it. It lacked all events of the other gateway, and its empty log replaced the leader's.
- **Cause:** A gateway sent its logs directly only if it had no leader itself.
- **Fix:** It sends them if either end has none.
- **Cost:** That traffic, for as long as one gateway is cut off.
- **Test:** `EventSurvivalTest.standbyWithoutALeaderGetsTheLogOfAGatewayThatHasOne` failed without the fix.
- **Rerun:** The case and its control held on a real cluster.
