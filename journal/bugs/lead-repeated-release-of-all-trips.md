# A repetition of `trips release --all` ended with a usage error

- **Found by:** Reading, in the model-run test of the operators' tools; then shown on a real cluster.
- **Symptom:** If a trip was unreleased after a decided first attempt, the repetition with its `--request-id` got status 409 and exit code 2.
- **Cause:** The repetition lists the trips again, so it is another request under the same key.
- **Fix:** The command reports that the first attempt was decided, lists the remaining trips, and exits with 1. A new key would be wrong: it
  would release trips that came after the first attempt.
- **Cost:** None. The repetition does not print what the first attempt released; the journal has that.
- **Test:** `ClientCommandsTest.reportsTheOutcomeOfARepeatedReleaseOfAllTrips` failed without the fix.
