# overflow-repeats-trip: After an overflow, one opening can be recorded as open, close and open (open)

- **Found by:** The model-run fault check, with paused gateways on overloaded cores: `TRIP_RECORDS` failed for three breakers in one run, and for one in another.
- **Symptom:** In the two records with an overflow that were read, the next snapshot showed OPEN. The same stream then reported CLOSED as a passed position, travel, and OPEN. The third
  had the same passed position after a takeover. The extra trip is on the safe side.
- **Cause:** An overflow resets `MovementFilter`, so the first reply no longer counts as overtaking. The queued events are then new movements, unless they count as a backlog.
  That needs an event before the first reply, and ends at an idle poll. The records have no frames, so they do not show which condition failed.
- **Why it is open:** The leader discards a backlog event that a logged movement explains, so a longer backlog would lose more real trips ([known bug 31](known-bug-31-trips-in-a-backlog.md)). No fix was attempted.
- **Test:** `Iec104BacklogTest.takesOvertakenEventsAfterAnOverflowForABacklogOnlyIfAnEventPrecedesTheReply` is the expected failure for the first condition, and has a control.
