# console-20: Replay did not recover from an outage

- **Found by:** The model-run test of the console.
- **Symptom:** It kept its error after the quorum returned, and **Previous event** showed a script error.
- **Cause:** It loaded once, and stepped from a missing state.
- **Fix:** After status 503 it loads again at the next heartbeat. Stepping without a state says so.
- **Cost:** None.
- **Test:** `RequestOutcomeCases.loadsTheReplayAfterAnOutage` failed without the fix, and passes with it.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
