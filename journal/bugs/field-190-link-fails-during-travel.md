# field-190: A settled switch reads INTERMEDIATE after one gateway's link failed during its travel

**Removed** by [the owner path](../field-path.md). `PollingGatewaysTest.readsASettledSwitchAfterOneLinkFailedSilently` now passes. The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the fix for field-172, which caused it.
- **Symptom:** Both gateways polled an RTU without a cache. One link failed silently just after a disconnector's INTERMEDIATE event, and returned
  25 s later. The other gateway received every event. The closed disconnector then read INTERMEDIATE at all three stations, including one that
  repeats missed events. `REPLY_CONTRADICTS_EVENT` was raised, and a command was refused with `POSITION_UNKNOWN`. It fails safe, and in a second
  script clearing the alarm ended it.
- **Controls:** The switch read CLOSED if the link failed after the end of travel, and before the fix for field-172. Before that fix, a shorter
  link failure or a pause of the gateway already had this symptom.
- **Cause:** A disconnected gateway keeps its own event when the other one reports without it, because that report may be the outdated one of a
  resumed gateway. After the reconnection, replies contradict the kept event, and are treated as coming from a stale cache.
- **Not fixed:** No fix was attempted. The fix for field-172 stays, because without it a closed earth could read OPEN.
- **Expected to fail:** `PollingGatewaysTest.readsASettledSwitchAfterOneLinkFailedSilently`. Its control case passes.
