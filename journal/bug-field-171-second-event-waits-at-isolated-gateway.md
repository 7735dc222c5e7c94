# field-171: A second event waited behind the first at a gateway without a leader

- **Found by:** The model-run test of the field.
- **Symptom:** An RTU with a cache of 8 s sent its events only to a gateway that was cut off from the replicas. An earth closed 3 s after
  another switch had moved. It read OPEN, and a disconnector was dispatched onto it.
- **Cause:** The gateway withheld the acknowledgement of the first event until t2, because it could get no commit. Replies to its polls filled the
  RTU's window, so the second event was not sent, while the other gateway kept the station fresh.
- **Fix:** Where both gateways poll, one without a leader acknowledges once the other one has a leader and announces all of its unconfirmed events.
- **Cost:** Such an event is acknowledged while it is in the memory of both gateways and the leader, and not necessarily in the log. One that a
  reply has confirmed is acknowledged without a commit, so the RTU does not repeat it if the isolated gateway then fails. No message has changed.
- **Test:** `PollingGatewaysTest.receivesASecondEventWhileItIsCutOffFromTheReplicas` failed without the fix.
- **Rerun:** The finder's run dispatched. With the fix, both stations refused in one run, and no ASDU waited.
- **Not changed:** From the code, the window can still fill until t2 if the other gateway does not adopt the first event, as within 15 s of its
  own change of that object, or if the gateways cannot reach each other.
- **Expected to fail:** In `PollingGatewaysTest`, `receivesASecondEventIfTheOtherGatewayHasItsOwnChangeOfTheFirstObject` shows the full window, and
  `adoptsTheEventOfAnIsolatedGatewayAfterItsOwnChangeOfThatObject` the ignored event. The closed earth reads OPEN if the other gateway's change is
  5 s old, and UNCONFIRMED if it is 16 s old. Neither was run on a real cluster, and no test covers gateways that cannot reach each other.
