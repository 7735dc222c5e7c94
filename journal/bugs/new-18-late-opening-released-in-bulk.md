# new-18: An opening at a silent station was recorded as a trip, and released in bulk

- **Found by:** A model-run test of 4.0.0.
- **Symptom:** An operator opened a breaker at a silent station, which returned 15 s later. "Release all trips" included the breaker, and the plan closed it again.
- **Cause:** Without evidence that the command caused it, an opening counts as a trip. Nothing recorded that a command might have.
- **Fix:** The movement, the list of open switches and the alarm name the `commandInDoubt`. The decider skips such a breaker unless the release names that permit in `permitInDoubt`,
  so old clients cannot release it at all.
- **Rejected:** A new cause instead of TRIPPED. The opening may really be a trip, and old clients would not treat it as one.
- **First version:** It skipped the breaker only in a release of several switches. If it was the only trip, an old client's bulk release still included it.
- **Test:** `OpeningInDoubtTest`, which needs the new field and so cannot run on 4.0.0. `ConsoleTest` has the 15 s of silence on a real cluster.
