# core-19 and api-18: A delayed copy of a request that got 409 took effect

- **Found by:** The model-run test of the core, and that of the clients.
- **Symptom:** A close in an order, or a tag, got status 409. A hedged copy of it arrived after the state had changed, and took effect.
- **Cause:** A rejection logged nothing, so its key stayed unused.
- **Fix:** The leader logs a `Conflict` entry for a keyed request that the state rejects with 409, and repeats that reply from the archive.
  Waiting in the Java client for all its attempts was rejected: it would not protect other clients.
- **Cost:** One log entry for each such 409. A program must use a new key after 409. Needs format level 4. Status 403 and 404 bind no key,
  so that a corrected request can reuse it.
- **Test:** `ReplicaServiceTest.repeatsAConflictForADelayedCopyAfterTheStateAndTheLeaderHaveChanged` failed without the fix, and passes with
  it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
