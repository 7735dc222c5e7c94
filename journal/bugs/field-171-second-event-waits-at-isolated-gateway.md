# field-171: A second event waits behind the first at a gateway without a leader

**Removed** by [the owner path](../field-path.md), on which a standby takes no event of a shared queue: `SharedQueueTest` replaces the tests below. The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the field.
- **Symptom:** An RTU with a cache of 8 s sent its events only to a gateway that was cut off from the replicas. An earth closed 3 s after
  another switch had moved. It read OPEN, and a disconnector was dispatched onto it.
- **Cause:** The gateway withholds the acknowledgement of the first event until t2, because it can get no commit. Replies to its polls fill the
  RTU's window, so the second event is not sent, while the other gateway keeps the station fresh.
- **Failed attempt:** Where both gateways poll, one without a leader acknowledged once the other one had a leader and announced all of its
  unconfirmed events. Both stations then refused in one run. But an event that a reply had confirmed was acknowledged without a commit, so the RTU
  did not repeat a trip when the isolated gateway was killed, and a release survived (field-191). That loses data even with an RTU that has no
  cache, so the fix is undone. It also left the window full if the other gateway did not adopt the first event.
- **Expected to fail:** In `PollingGatewaysTest`, the closed earth reads OPEN in these cases. Only the first was run on a real cluster, and no test
  covers gateways that cannot reach each other.
  - `receivesASecondEventWhileItIsCutOffFromTheReplicas` shows the full window.
  - `receivesASecondEventIfTheOtherGatewayHasItsOwnChangeOfTheFirstObject` shows it 5 s and 16 s after the other gateway's change of that object.
  - `adoptsTheEventOfAnIsolatedGatewayAfterItsOwnChangeOfThatObject` shows that the other gateway ignores an announced event 5 s after its own
    change of that object. After 16 s it adopts the event.
