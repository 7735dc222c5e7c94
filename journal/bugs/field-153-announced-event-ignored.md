# field-153: The event of a gateway without a leader was ignored

**Removed** by [the owner path](../field-path.md), on which gateways announce no events. In `PollingGatewaysTest`, the tests became `contradictionHoldsWhileTheStandbyIsCutOffFromTheReplicas`,
`eventOfASwitchThatHasMovedBackEndsTheContradiction` and `ignoresTheOldEventOfAResumedGateway`. The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the field.
- **Symptom:** An RTU with a cache of 8 s sent the closing of an earth only to a gateway that was cut off from the replicas. That gateway
  reached the other one, yet the earth read OPEN, and a disconnector was dispatched onto it.
- **Cause:** A gateway applied announcements only while it had no leader itself.
- **Fix:** It also applies those of a sender without a leader. A gateway that resumes from a pause has none either, and still announces events
  from before the pause, so after a gap of 2 s its announcements count only from 500 ms on.
- **Cost:** Such an event can make a point unknown, as it would through the leader. It counts once its gateway has missed the leader for 1 s.
- **Test:** `PollingGatewaysTest.adoptsTheEventOfAGatewayThatIsCutOffFromTheReplicas` and `replacesTheAnnouncedEventOfASwitchThatHasMovedBack` failed
  without the fix. `ignoresTheFirstAnnouncementsOfAResumedGateway` fails without the 500 ms.
- **Rerun:** The script dispatched before the fix, and both stations refused with it. The script of field-17 still holds.
- **Not changed:** As with a leader, a gateway ignores the other one's event within 15 s of its own change of that object. It also keeps an
  unconfirmed event of its own against an announced one.
