# core-43: A replay by time showed the state before a leader with a fast clock

- **Found by:** The model-run test of the core.
- **Symptom:** The replay returned a state that was 33 s too old.
- **Cause:** It bisected wall times that were not monotonic.
- **Fix:** The history indexes backward steps, and the replay takes the latest entry before the time among all ranges between them.
- **Cost:** One write for each step and each start. The history that 3.1.0 wrote has no such index.
- **Test:** `ReplayClockStepTest` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
