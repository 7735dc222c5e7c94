# proxy-101, proxy-102: The backlog detector missed a backlog, and invented one

- **Found by:** The model-run test of the field's fixes. No release had them.
- **Symptom:** At an RTU with one queue for each common address, 357 events a second made a station stale although the SCADA was connected (proxy-101). At an RTU
  that takes 0.7 s for a reply, a gateway's crash lost acknowledged events without any backlog (proxy-102).
- **Cause:** The gateway inferred a backlog from the delay of its polls, and then acknowledged every event at once. It ignored a poll that another had overtaken, and
  could not tell a slow reply from a queued one.
- **Fix:** The detector is removed, and an event is acknowledged only once [another process has it](known-bug-10-buffered-events.md#without-a-leader-and-in-a-backlog).
  The standby and the SCADA provide the throughput that a distant leader does not.
- **Cost:** Events are limited to k frames for each round trip to the nearer of leader and standby if the SCADA is absent, or if one status changes that often.
- **Tests:** `EventThroughputTest.pollsDoNotWaitBehindTheEventsOfOneCommonAddress` and `slowReplyDoesNotSuspendTheProtectionOfEvents` failed without the fix.
- **Rerun:** Both cases and their controls held on a real cluster: no refusal in 114 previews, and no lost event in four crashes.
