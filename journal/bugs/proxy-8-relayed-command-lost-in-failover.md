# proxy-8: A leader failover turned relayed commands into a trip and a rule violation

- **Found by:** The model-run test of the proxy.
- **Symptom:** Two executes that were relayed 10 ms after a leader kill were recorded as `UNCOMMANDED`.
- **Cause:** The gateway sent each report once, and dropped it without a leader.
- **Fix:** It keeps up to 4,096 reports until they are committed, and repeats them to each new leader with their age, ahead of the
  telemetry. The state has the last logged sequence number of each station, so a repetition is logged once and cannot explain a later trip.
  A repeated report precedes the whole backlog of telemetry. It therefore verifies nothing, and explains an opening only if the breaker was
  known closed at most 4 s before the command.
- **Cost:** One message type, one entry component and one snapshot component at format level 4; below it nothing is repeated. An opening
  that is commanded later in a longer outage counts as a trip.
- **Test:** `ShadowVerificationTest.executeIsLoggedOnceThroughALeaderFailover`: two of its three cases failed without the fix.
  `executeDoesNotExplainAnEarlierTripOfTheSameOutage` guards the limit.
- **Rerun:** The case and its control held on a real cluster, in one run each.
