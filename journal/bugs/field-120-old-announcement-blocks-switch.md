# field-120: An old announcement kept a switch unknown

**Removed** by [the owner path](../field-path.md), on which gateways announce no events. The test was deleted. The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the exchange of events between gateways. That exchange caused it, and no release had it.
- **Symptom:** After a loss of the quorum, a closed breaker was unknown until operators cleared `REPLY_CONTRADICTS_EVENT`.
- **Cause:** A gateway kept another one's last announcement until it had a leader, and then reported its events although later ones had replaced them. The announcements ended
  when their sender died or found a leader.
- **Fix:** Only a station without a started connection has its announced events reported; a started one confirms or replaces them itself. A gateway announces its events with a leader too, so that
  a cut-off one learns of their end. A started single active connection ignores announcements.
- **Cost:** Each announcement carries the unconfirmed events.
- **Test:** `EventSurvivalTest.announcementOfADeadGatewayDoesNotOutliveALaterMovement` failed without the fix.
- **Rerun:** All three variants held on a real cluster. The controls were not run.
