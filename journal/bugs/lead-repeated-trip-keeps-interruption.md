# An old `resume` also resolved a repeated trip of the same breaker

- **Found by:** The model-run test of the [earlier fix](lead-own-trip-keeps-interruption.md), on a real cluster.
- **Symptom:** A breaker tripped, closed and tripped again. A `resume` that named only the first interruption was accepted.
- **Cause:** A trip replaced only an interruption with another message, to bound the events of a chattering contact.
- **Fix:** At format level 4, a repeated trip replaces the interruption if the breaker's previous movement was archived. The rate limit
  of the archive thus bounds the events.
- **Cost:** Up to one order event per archived movement.
- **Open:** Beyond that rate limit (a burst of 30 movements, then one per 10 s), a repeated trip still keeps the interruption, so an old
  `resume` is accepted. `OrderRepeatedTripTest.rejectsAResumptionThatHasNotSeenATripBeyondTheRateLimit` is expected to fail (`chatter-resume`).
- **Test:** `OrderRepeatedTripTest.rejectsAResumptionThatHasNotSeenTheRepeatedTrip` failed without the fix, for the step's own breaker and
  an upstream one.
- **Rerun:** On a real cluster, in one run with an upstream breaker, the old `resume` got status 409.
