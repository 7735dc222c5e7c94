# proxy-71, proxy-72: A relayed deactivation made an old reply count for a new poll

- **Found by:** The model-run test of the proxy's fixes. No release had it.
- **Symptom:** With an RTU 3 s behind, the SCADA deactivated its interrogation. The station then read FRESH on 3 s old data, and a close onto an
  earth was dispatched (proxy-71). An RTU that ignored a deactivation lost its connection (proxy-72).
- **Cause:** The fix of proxy-18 relayed deactivations. Responses have no request id, so a surplus one was credited to the next poll.
- **Fix:** That part is undone: the proxy answers with a negative deactivation confirmation, as 3.1.0 does.
- **Rejected:** Holding polls back until the response. If none comes, the RTU may have ignored the request or may be late. Only a
  reconnection tells which request the next reply answers, and that is proxy-72.
- **Cost:** The SCADA cannot cancel an interrogation.
- **Test:** `SystemAsduRelayTest.deactivationDoesNotMakeALateReplyCountForALaterPoll` and `rejectsADeactivationThatTheStationWouldIgnore` failed
  without the fix. They replace two tests that required the relay.
- **Rerun:** Both variants of proxy-71, its control, and proxy-72 held, on a real cluster.
