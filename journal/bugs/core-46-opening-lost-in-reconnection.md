# core-46: Openings failed although the station link returned in time

- **Found by:** The model-run test of the core.
- **Symptom:** 14 of 20 openings failed during a reconnection of 0.6 s.
- **Cause:** The gateway dropped them, and the leader sent them again only every 3 s.
- **Fix:** The leader sends the unresolved commands of a station when a gateway reports its link.
- **Cost:** None known.
- **Test:** `ScriptedExecutionTest.deliversOpeningsThatAreDispatchedWhileTheStationReconnects` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
