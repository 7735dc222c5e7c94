# proxy-73: Buffered events were lost although the standby had a copy

- **Found by:** The model-run test of the proxy's fixes.
- **Symptom:** The leader and the active gateway restarted during an RTU's outage. The RTU returned to the restarted gateway, and the absent
  SCADA's events were lost.
- **Cause:** Only the writer of a log sent it to a new leader.
- **Fix:** After 2 s with a new leader, a gateway also sends the copies that this leader has not sent to it. The delay avoids sending each log twice
  in an ordinary failover.
- **What remains:** A restarted gateway that starts its connection within those 2 s claims an empty log. A test in `EventSurvivalTest`
  is expected to fail for it.
- **Test:** `EventSurvivalTest.standbyPassesItsCopyToANewLeaderIfTheWriterHasRestarted` failed without the fix.
- **Rerun:** The case and its control held, on a real cluster.
