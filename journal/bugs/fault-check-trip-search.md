# Trips stalled the leader while an order ran

- **Found by:** `scripts/fault-check --restoration --seed 91210 --faults 36` at 65bb495b: 26 late answers, up to 580 ms, within 2 s after both gateways had resumed.
- **Symptom:** Eight telemetry entries held the state thread for 60 to 170 ms each. Replayed, they took 24 to 152 ms of CPU time.
- **Cause:** The search for [the switches that a trip disconnects](known-bug-2-upstream-trip.md) spans the grid while most stations are stale, and it built streams and sets for each node.
  It also searched anew for the supply of each terminal. With a started order, 5.6 s of the log of `POSITION_CHANGES` took 20.6 s to apply.
- **Fix:** `SupplySearch` remembers its results, so all trips of an entry together visit each node at most twice. It uses bit sets, and prefers edges that lead to a source.
- **Cost:** A rejection that could name several restricted switches may name another one. A trip among stale stations still searches the grid once for its entry.
- **Test:** `TripSearchTest.visitsEachNodeAtMostTwiceForAllTripsOfAnEntry` counts over 120,000 visits without the fix, and at most 2,402 with it.
  Once, the old and the new search were compared on 370,000 recorded trips, and returned the same switches.
- **Rerun:** In a cold replay, the eight entries took 5 to 66 ms instead of 35 to 305. In the storm of trips, the search now about doubles the time to apply an entry.
  The fault check itself has no valid rerun: one run was stopped at our limit of 470 s. In a run of three `PAUSE_GATEWAYS` faults, the cores waited 885 s for the host, and it failed
  `ANSWER_TIME` with 186 late answers, and `RECOVERY` once.

**Later rerun.** At `0561910`, with a load average of about 35 on 32 cores, seed 91210 still failed `ANSWER_TIME`: 15 of 17,447 answers took up to
469 ms. The slowest was sent 0.3 s after both gateways resumed from the first fault. Every other row passed. [Known bug 17](known-bug-17-late-answers-after-kills.md#when-both-gateways-resume) has the remaining work.
