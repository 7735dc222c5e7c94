# field-152: A resumed gateway made the other one discard its event

**Removed** by [the owner path](../field-path.md), on which gateways exchange no events. `keepsItsOwnEventIfAnotherGatewayWithdrawsIt` was deleted. The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the field. 3.1.0 refused in that case.
- **Symptom:** Both gateways polled an RTU with stale replies. The standby resumed from a pause of 41 s, 8.5 s after an earth had closed. The earth
  then read OPEN, and a disconnector was dispatched onto it.
- **Cause:** A gateway discarded its own event if the other one withdrew it after 8 s of contradicting replies, in case operators had cleared
  the other one's alarm. After a reconnection to the RTU, any withdrawal sufficed. A resumed gateway withdraws events without such a reason. From the
  code, it adopts one from an announcement and then reads older messages of the leader; that was not traced.
- **Fix:** A connected polling gateway keeps its own event, whatever the other one withdraws. From format level 4, the leader sends a cleared
  alarm to every gateway, and one that was about to raise it discards those points' events.
- **Cost:** Below level 4, an alarm that is cleared before both gateways have raised it comes back once. No message has a new field.
- **Test:** `Iec104PollTest.keepsItsOwnEventIfAnotherGatewayWithdrawsIt` failed in three of four cases without the fix. It replaces a test that
  required the discarding. `PollingGatewaysTest.clearingDiscardsTheEventOfAGatewayThatHasNotRaisedTheAlarmYet` fails without the leader's message.
- **Rerun:** The script dispatched before the fix. With it, both stations refused in two runs, and in one with a cache of 14 s.
- **Remainder:** field-172 covers adopted events, and those of a gateway without a connection to the station.
