# proxy-80: After a gateway of 3.1.0, the SCADA got an outdated event

**Removed** by [the owner path](../scada-proxy.md#the-proxy-on-the-owner-path): a gateway of 4.0.0 gets no station after the first grant (`GatewayUpgradeSimulationTest.oldGatewayThatReturnsGetsNoStation`). The test below was deleted. The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the upgrade. No release had it.
- **Symptom:** An upgraded gateway buffered a close and restarted. The gateway of 3.1.0 relayed the later opening. At the next takeover the
  SCADA got the close as a spontaneous event, and its correction 10 s later.
- **Cause:** Only the process that wrote a log discarded it at a handover, and the leader kept its copy.
- **Fix:** The leader empties the log, and all copies, when a gateway that writes none reports a started connection.
- **Cost:** Those events are lost, as in 3.1.0.
- **Test:** The first case of `EventSurvivalTest.eventsDoNotOutliveTheConnectionOfAnOlderGateway` failed without the fix.
- **Rerun:** The case and its control held, on a real cluster.
