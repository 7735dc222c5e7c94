# A reset just after a takeover lost all buffered events

- **Found by:** A model-run sweep of the simulated proxy, with faults of the uplink at each offset to an outage of the RTU.
- **Symptom:** The active gateway was paused or cut off, the standby took over, and the RTU then reset its connection. The absent SCADA got none of the buffered events.
- **Cause:** The leader still had the replaced gateway's last report of a started connection, and the station was still fresh. It took that connection for a successor, and
  deactivated the working gateway, which discarded its log. The leader's copy had the same generation, so it did not restore it, and the next claim replaced it.
- **Fix:** A connection that the leader has already deactivated causes no deactivation of others.
- **Cost:** None known.
- **Test:** `EventSurvivalTest.successorKeepsTheEventsIfItsConnectionResetsBeforeTheReplacedGatewayReports` failed without the fix. In the sweep, 16 of 1,072 runs lost the events,
  all with one gateway cut off. None of those 268 runs did afterwards.
- **Rerun:** On a real cluster with a paused gateway, the SCADA got 0 of 10 events before the fix and 10 after it, in one run each. The control without a reset held both times.
