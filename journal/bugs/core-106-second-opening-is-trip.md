# core-106: Two operators opened one breaker, and the opening was recorded as a trip

- **Found by:** The model-run test of the core.
- **Symptom:** With 30 ms between two dispatches on the station link, 6 of 8 breakers raised `TRIP`.
- **Cause:** The simulated station aborted the first opening in travel, and reported `NOT_EXECUTED`, which states that the command did not move the
  device. By those reports something else had started the travel, before the second command was accepted.
- **Fix:** In the simulator an opening aborts only a close. Overlapping openings both finish, and the first explains the movement.
- **Rejected:** Passing the first command's credit to the second. A real trip beside a first drive that fails gives the same reports.
- **Cost:** None. A station that reports `NOT_EXECUTED` for a drive that it has started, as the simulator of 3.1.0 does, still causes `TRIP`.
- **Test:** `FieldTest.finishesAnOpeningWhoseTravelASecondOpeningOverlaps` failed without the fix.
  `MovementAttributionTest.attributesAnOpeningWithTwoCommandsOnlyToTheOneThatPrecededTheTravel` guards the unchanged service.
- **Rerun:** Not run on a real cluster before this commit.
