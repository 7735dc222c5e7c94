# A false REPLY_CONTRADICTS_EVENT did not end

- **Found by:** The model-run test of the clients and connectors, once, in a load run with partitions.
- **Symptom:** The alarm stayed for over 200 s. That run was not traced. The simulation shows such an alarm as follows: the active gateway
  receives an event, and loses the RTU and the replicas. Its successor sees the switch move back, and reconnects. Then the first gateway
  returns.
- **Cause:** The leader added the returning gateway's unconfirmed event to those of the station, and the successor remembers its own later
  events only for one connection.
- **Fix:** The leader remembers, for each object, the connection that last reported a new event, and drops an event that an earlier
  connection of the other gateway reports. An event that only replies contradict is still restored, because those may come from a cache.
- **Cost:** Memory on the leader for each object that has changed in the term. A new leader lacks it, so the alarm can still occur across a
  failover. It also stays, as specified, if the RTU loses the event that would have ended it; that load run lost 188 events.
- **Test:** `OutdatedEventTest.returningGatewayDoesNotRestoreAnEventThatALaterOneHasReplaced` failed without the fix and passes with it.
- **Rerun:** The load run was not repeated.
