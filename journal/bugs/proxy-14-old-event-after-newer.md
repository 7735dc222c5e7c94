# proxy-14: Without a leader, an old event followed a newer one

- **Found by:** The model-run test of the proxy.
- **Symptom:** After two changes of gateway without a quorum, the SCADA got CLOSED and then the earlier OPEN.
- **Cause:** The buffer was discarded when the RTU confirmed STARTDT, but had been sent at the SCADA's own STARTDT.
- **Fix:** Each connection to the RTU starts with an empty buffer, and gets earlier events only from its claim of the event log (see [known
  bug 10](known-bug-10-buffered-events.md)). Without a leader, a gateway does not take its own earlier events.
- **Cost:** Those events are lost, as was intended before.
- **Test:** `EventSurvivalTest.oldEventDoesNotFollowANewerOneWithoutALeader` failed without the fix and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
