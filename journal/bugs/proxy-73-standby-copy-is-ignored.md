# proxy-73: Buffered events were lost although the standby had a copy

**Removed** by [the owner path](../scada-proxy.md#the-proxy-on-the-owner-path): `EventSurvivalTest.keepsTheEventsIfTheWriterRestartsWithTheLeaderAndWithoutTheStandby`.
The other two tests became `newLeaderHasTheEventsIfTheWriterHasRestarted` and `writerThatRestartsWithTheLeaderGetsItsEvents`. The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the proxy's fixes.
- **Symptom:** The leader and the active gateway restarted during an RTU's outage. The RTU returned to the restarted gateway, and the absent
  SCADA's events were lost.
- **Cause:** Only the writer of a log sent it to a new leader.
- **Fix:** A gateway sends its copies to each new leader at once. In the first second of a term, the claim of an unknown log waits until all connected
  gateways have done so. Generations include the log time, so that an old copy cannot replace the log of a restarted writer.
- **Failed attempt:** Sending the copies after 2 s saved traffic, but a restarted gateway that started within that time claimed an empty log.
- **Cost:** A new leader gets each log twice. A SCADA can wait up to 1 s longer after a failover if a connected gateway hangs.
- **What remains:** A standby that reaches the new leader only after the claim is too late.
  `EventSurvivalTest.losesTheEventsIfTheWriterRestartsWithTheLeaderAndWithoutTheStandby` is the expected failure.
- **Tests:** `EventSurvivalTest.standbyPassesItsCopyToANewLeaderIfTheWriterHasRestarted` and `writerThatRestartsWithTheLeaderGetsTheCopyOfTheStandby` failed without the fix.
- **Rerun:** The case and its control held, on a real cluster.
