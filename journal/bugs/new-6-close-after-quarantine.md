# new-6: A commanded close is recorded without its command after a takeover (partly open)

- **Symptom:** The owner of an IEC 104 station pauses for 2 s as the RTU gets the execute of a close. With the default profile, and an RTU that does not repeat unacknowledged events,
  3 of 6 such closes on real processes were journaled as "closed without a command. Only a poll showed it."
- **Why it was missed:** The script of 4.0.0 did not wait for the quarantine, so its set-up failed. It was then run with `perConnection`, which has none, and held.
- **Cause:** The event is lost with the old owner's connection. The successor's first valid poll comes after 27 s, and `MovementAttributor` lets a command explain a movement only within its operating window, which is 22 s for a breaker.
- **Not done:** Letting a proven close explain any change from an unknown reading. After a long silence, that would credit a local close to a command that never ran. A fix needs the time at which the reading turned unknown,
  and a `commandInDoubt` on closes as well as on openings.
- **Test:** `OwnerMovementSimulationTest.attributesACloseThatOnlyAPollAfterTheQuarantineShows` is expected to fail. `attributesACloseWhoseOwnerPauses` covers the fixed case.
