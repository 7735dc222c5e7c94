# Known bug 17: Late answers after the kill of a minority, and when gateways resume

**Found by** the fault check of 3.1.0: 6 of 18,248 answers took up to 396 ms, all after `KILL_MINORITY`, with 12 to 15% steal time. **Open: that case was not reproduced.** One cause of the late answers after a pause of both gateways is partly fixed.

## After a kill

**Measured** at 2f981e13 on an otherwise idle 32-core AMD EPYC virtual machine, with five replicas and their safepoint logs. Each of the nine faults killed the leader and a follower.

    scripts/fault-check --restoration --skip-expiry --seed 91210 --kinds KILL_MINORITY --faults 3 --duration 36

| Run | Late answers | p99, ms | Slowest, ms | `RECOVERY` | Seconds for which the cores waited for the host |
| --- | --- | --- | --- | --- | --- |
| 1 | 0 of 4,910 | 46 | 148 | passed | 19 |
| 2 | 0 of 4,843 | 35 | 159 | passed | 3 |
| 3 | 0 of 4,988 | 61 | 214 | passed | 1 |

Each fault took one term, and the successor led 10 to 30 ms after the first follower had lost the leader.

Later runs of 5.0.0 with a single killed leader are in [the takeover under load](../takeover-under-load.md#at-420-stations), which also found full collections of up to 170 ms after a restart.

**What remains.** The cause is unknown. Steal time fits these runs and [earlier ones](../answer-time.md#on-32-cores), but is not proven. 214 ms leaves little margin.

## When both gateways resume

**Symptom.** With 36 faults of all kinds, [15 of 17,447 answers were late](fault-check-trip-search.md), the slowest 0.3 s after both gateways had resumed.

**Cause.** The state thread applies each telemetry entry whole, and a request waits for it. While any order was in progress, each entry with a trip searched for the
switches that the trip disconnects. The first reports arrive while most stations are still stale, so that search spanned the grid. Such an entry
allocated 5 to 9 MB, against about 5 kB for an ordinary one, and took 5 to 7 ms of CPU time in a warm replay and up to 48 ms in a cold one. We counted this in a record of:

    scripts/fault-check --restoration --skip-expiry --seed 91210 --kinds PAUSE_GATEWAYS --faults 3 --duration 36 --replicas 3 --update-rate 15000

**Fix.** The result can interrupt only a close that was dispatched or has moved, so the search runs only if an order in progress has one. `OrderTable` derives that from the steps.

| Replay of that record, with identical events | Before | After |
| --- | --- | --- |
| Telemetry entries that allocate over 2 MB | 11 | 1 |
| MB allocated in 1.5 s after the first and the second resumption | 23, 46 | 6, 10 |

**Cost.** A scan of an order's steps when it changes. No format changes.

**Test.** `TripSearchAllocationTest.searchesNoStaleStationWhileNoOrderHasAttemptedAClose` counts 1.26 MB without the fix, against a limit of 32 kB. `OrderCircuitTest`
covers a close in the same entry as the trip, and a restored state.

**Rerun.** The same command left one such entry, a batch of 225 reports. Both runs had four cores of an overloaded machine and failed `ANSWER_TIME` throughout, so they say nothing about times.
The run with 36 faults was not repeated, and it is not shown that this search caused its late answers.

**What remains.** After an order's close, each entry with a trip still searches all stale stations. A limit would have to stop every such order instead, or miss a close onto a fault.
`TripSearchAllocationTest.searchesAllStaleStationsAfterAnUnrelatedCloseOfAnOrder` is expected to fail.
