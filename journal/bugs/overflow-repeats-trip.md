# overflow-repeats-trip: After an overflow, one opening can be recorded as open, close and open

**Fixed** for events with time tags by [the owner path](../field-path.md#doubled-trips); an untagged one is recorded as `POSSIBLE`. The test is
`OwnedStreamTest.recordsEachMovementOnceInAnyOrderOfArrival`. The rest describes the path of 4.0.0.

- **Found by:** The model-run fault check, with paused gateways on overloaded cores: `TRIP_RECORDS` failed for three breakers in one run, and for one in another.
- **Symptom:** In the two records with an overflow that were read, the next snapshot showed OPEN. The same stream then reported CLOSED as a passed position, travel, and OPEN. The third
  had the same passed position after a takeover. The extra trip is on the safe side.
- **Cause:** An overflow resets `MovementFilter`, so the first reply no longer counts as overtaking. The queued events are then new movements, unless they count as a backlog.
  That needs an event before the first reply, and ends at an idle poll. The records have no frames, so they do not show which condition failed.
- **Traced:** With the fault check starved on two cores (`--stations=12 --update-rate=1000 --iec104-percent=50 --faults=0 --line-probes`), 4 of 7 runs of 4.0.0 and 6 of 7 runs of `6813e8ce` failed.
  Three surplus openings were traced in the gateway. In each, the RTU overflowed several times within seconds, a reply showed OPEN, and a queued refresh of CLOSED followed.
  The gateway did mark it as a backlog event, so neither condition above had failed: the leader's `MovementSequence` did not match it. The likely cause is that `PrivateStream` dates
  each new backlog from the previous stream's watermark, although the queue has not drained since the first overflow. The leader's side was not traced.
  Keeping `MovementFilter` across an overflow should remove the surplus, but would hide a real close and trip after a lost event. It was not tried.
- **Why it is open:** The leader discards a backlog event that a logged movement explains, so a longer backlog would lose more real trips ([known bug 31](known-bug-31-trips-in-a-backlog.md)). No fix was attempted.
- **Test:** `Iec104BacklogTest.takesOvertakenEventsAfterAnOverflowForABacklogOnlyIfAnEventPrecedesTheReply` is the expected failure for the first condition, and has a control.
