# An old `resume` also resolved a repeated trip of the same breaker

- **Found by:** The model-run test of the [earlier fix](lead-own-trip-keeps-interruption.md), on a real cluster.
- **Symptom:** A breaker tripped, closed and tripped again. A `resume` that named only the first interruption was accepted.
- **Cause:** A trip replaced only an interruption with another message, to bound the events of a chattering contact.
- **Fix:** At format level 4, a repeated trip replaces the interruption if the breaker's previous movement was archived. The rate limit
  of the archive thus bounds the events.
- **Cost:** Up to one order event per archived movement.
- **Beyond that rate limit** (a burst of 30 movements, then one per 10 s), an old `resume` was still accepted (`chatter-resume`). From format level 5, every trip
  renews the interruption's time, and a change of only that time emits no event.
  `OrderRepeatedTripTest.rejectsAResumptionThatHasNotSeenATripBeyondTheRateLimit` was an expected failure, and passes.
- **Test:** `OrderRepeatedTripTest.rejectsAResumptionThatHasNotSeenTheRepeatedTrip` failed without the fix, for the step's own breaker and
  an upstream one.
- **Rerun:** On a real cluster, in one run with an upstream breaker, the old `resume` got status 409.
