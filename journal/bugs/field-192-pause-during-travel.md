# field-192: A switch stays INTERMEDIATE after a gateway's pause during its travel

**Removed** by [the owner path](../field-path.md). `PollingGatewaysTest.readsASettledSwitchAfterAGatewayPausedDuringItsTravel` now passes. The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the gateway's fixes.
- **Symptom:** A gateway with a link delay of 0.3 s was paused for 25 s during a disconnector's travel. After it resumed, the settled switch read INTERMEDIATE
  until two operators cleared the alarm, at 5 of 5 stations in two runs. The control passed.
- **Cause:** Not traced. Probably the event from before the pause is not marked as delayed, so the other gateway adopts it.
- **Fix:** None was attempted. The error is on the safe side.
- **Test:** `PollingGatewaysTest.readsASettledSwitchAfterAGatewayPausedDuringItsTravel` is expected to fail, and its control passes.
