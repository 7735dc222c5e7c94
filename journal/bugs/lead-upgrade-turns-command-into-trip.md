# A commanded opening was recorded as a trip if the format level rose during its travel

**Since 5.0.0,** a leader raises a format level below 4 before it decides anything, so the tests below were deleted (905ed7fd).

- **Found by:** Reading, in the model-run test of the operators' tools; then shown by a unit test.
- **Symptom:** A breaker command was acknowledged at level 3, and the breaker opened at level 4. The movement had no user.
- **Cause:** Level 4 attributes a breaker's movement only to a command whose acknowledgement stored a proof. Level 3 stores none.
- **Fix:** The leader defers the upgrade while a breaker has an acknowledged, dispatched command, for at most 2 s. Assuming the proof would be a
  guess: an older IEC 104 gateway also acknowledges a failed handshake, and a real trip would then count as commanded.
- **Cost:** The upgrade comes up to 2 s later.
- **Limit:** If breakers move without a pause for those 2 s, the ones then in travel still count as uncommanded, which is the safe side.
- **Test:** `UpgradeEntryTest.defersTheUpgradeUntilAnAcknowledgedBreakerHasMoved` failed without the fix.
- **Rerun:** There is no script; it was not run on a real cluster.
