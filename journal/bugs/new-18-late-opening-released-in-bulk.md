# new-18: An opening at a silent station was recorded as a trip, and released in bulk

- **Found by:** A model-run test of 4.0.0.
- **Symptom:** An operator opened a breaker at a silent station, which returned 15 s later. "Release all trips" included the breaker, and the plan closed it again.
- **Cause:** Without evidence that the command caused it, an opening counts as a trip. Nothing recorded that a command might have.
- **Fix:** The movement, the list of open switches and the alarm name the `commandInDoubt`. The decider skips such a breaker in any release that names another switch,
  so old clients cannot release it in bulk either.
- **Rejected:** A new cause instead of TRIPPED. The opening may really be a trip, and old clients would not treat it as one.
- **Open:** If it is the only trip, an old client's bulk release is the same request as a release by name.
- **Test:** `OpeningInDoubtTest`, which needs the new field and so cannot run on 4.0.0. `ConsoleTest` has the 15 s of silence on a real cluster.
