# proxy-103: A claim that timed out erased the leader's event log

**Removed** by [the owner path](../scada-proxy.md#the-proxy-on-the-owner-path), on which the replicated state keeps the events. The test became `EventSurvivalTest.masterWaitsForTheInheritedEventsOnlyWhileThereIsALeader`. The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the field's fixes. No release had it.
- **Symptom:** With an absent SCADA and 60 ms to the leader, a restart of the gateways lost all buffered events at about half of 200 stations.
- **Cause:** The leader sends 256 KiB for each round trip. A claim that was not granted within 2 s began an empty generation, which replaced the leader's log.
- **Fix:** A claim waits for its grant for as long as there is a leader, and ends after 2 s without one. The leader's format level, and no longer its first confirmation, says whether it stores logs.
- **Cost:** The station's SCADA cannot connect until its log has arrived, and a station that sends events is stale meanwhile.
- **Test:** `EventSurvivalTest.restartedGatewayWaitsForItsLogWhileTheLeaderSendsOthers` failed without the fix.
- **Rerun:** None of 1,920,000 events was lost on a real cluster, after a crash or a rolling restart, in one run each. The control was not run.
