# proxy-113: One queued event discarded the inherited event log

**Removed** by [the owner path](../scada-proxy.md#the-proxy-on-the-owner-path), on which a start without a leader inherits no events. They go to the journal, with an alarm:
`EventSurvivalTest.standbyThatTheMasterStartsWithoutALeaderLeavesTheEventsToTheJournal`. The test below was deleted. The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the field's fixes.
- **Symptom:** Without a quorum, the SCADA started the standby, and lacked all 200 events that the dead gateway had acknowledged.
- **Cause:** The RTU's queued event reached the SCADA before the claim had ended. The inherited events were then dropped, so that they would not follow a later one.
- **Fix:** No buffered event is sent to the SCADA until the inherited ones are in the buffer.
- **Cost:** None known.
- **Test:** `EventSurvivalTest.queuedEventFollowsTheInheritedOnesWithoutALeader` failed without the fix.
- **Rerun:** The case held on a real cluster, after a crash and after a reset. The control was not run.
