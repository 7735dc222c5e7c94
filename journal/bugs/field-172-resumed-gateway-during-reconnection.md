# field-172: A resumed gateway ended the event of a disconnected or restarted one

**Removed** by [one owning gateway](../field-path.md). The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the field, as a remainder of field-152.
- **Symptom:** Both gateways polled an RTU with stale replies. One resumed from a pause while the other had no connection to the RTU, or after
  the other had restarted. A closed earth then read OPEN, and a disconnector was dispatched onto it.
- **Cause:** A report lists all events of a station, so the outdated report of a resumed gateway withdraws every later event. The receiver
  kept an event only if it had received it itself and had a connection.
- **Fix:** A polling gateway also keeps its own event while it is disconnected, one from the leader's replay, and any that replies have
  contradicted for 500 ms. Without a connection it reports the event again at once, one time, so that the leader and the other gateway have it.
- **Cost:** field-190. If one gateway's link fails during a switch's travel, the settled switch can read INTERMEDIATE from the link's return until
  the alarm is cleared. That needs no pause and no cache, and happens although the other gateway has received every event. No message has changed.
- **Test:** In `PollingGatewaysTest`, `keepsItsEventIfAGatewayResumesWhileItIsDisconnected` (one of two cases),
  `keepsAnAdoptedEventIfAGatewayResumesAfterItsRestart` and `keepsAnAdoptedEventIfAGatewayResumesBeforeItsFirstPoll` failed without the fix.
- **Rerun:** All five stations refused, in one run with the reconnection and one with the restart. The script of field-17 still holds.
- **Not changed:** Within 500 ms of the first contradicting reply, or before it, a withdrawal still ends an event that the other gateway reported.
  At a disconnected gateway it also ends one that was read late, from a backlog or after a pause. Those are often outdated, and keeping them would
  leave settled switches unknown.
- **Expected to fail:** In `PollingGatewaysTest.keepsABacklogEventIfAGatewayResumesSoonAfterAContradictingReply`, a disconnected gateway loses an
  event from its backlog, and the closed earth reads OPEN. It does not if the other gateway resumes 1 s later. This was not run on a real cluster.
  The loss of an event that the other gateway reported is known from reading only: simulated pauses, disconnections and restarts did not show it.
