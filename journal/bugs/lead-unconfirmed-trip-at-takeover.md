# A trip that was unconfirmed at a takeover was not recorded

- **Found by:** The model-run test of the core, in 5 of 5,376 random patterns at a station-wide cache.
- **Symptom:** The cache hid a trip from the polls, the active gateway and the leader failed, and the breaker reclosed. Neither movement was recorded.
  A one-off simulation reproduced it in 2 of 240 seeds.
- **Cause:** The successor had started before the new leader sent it the unconfirmed event. A started connection took every adopted event for an overtaken one.
- **Fix:** A single active connection reports its position as a backlog, unless its own replies have shown a movement, and the leader matches it with the log.
  An event that it adopts before its start was already treated so.
- **Not changed:** Where both gateways poll, an adopted event is still no movement, because that gave [a false trip](../unconfirmed-events.md#false-movements).
- **Cost:** None known.
- **Test:** `MovementSimulationTest.recordsATripThatIsUnconfirmedWhenItsGatewayFailsWithTheLeader` failed on all 8 seeds without the fix.
- **Rerun:** None of the 240 seeds misses or duplicates a movement. The random patterns were not run again on a real cluster.
