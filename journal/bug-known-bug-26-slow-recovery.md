# Known bug 26: Recovery after a full restart can exceed 5 s

**Found by** the fault check, which measured 5.3 s on 12 cores. **Open: reproduced in one of three runs, and nothing was changed.**

**Measured** at 2f981e13, with the processes pinned as for [known bug 19](bug-known-bug-19-slow-failover.md). The host was busier than in those runs.

    scripts/fault-check --restoration --skip-expiry --replicas 3 --seed 7 --kinds KILL_CLUSTER --faults 2 --duration 24

| Run | Slowest recovery, s | `RECOVERY` | `ANSWER_TIME`, late answers | Seconds for which the cores waited for the host |
| --- | --- | --- | --- | --- |
| 1 | 4.5 | passed | 0 of 1,157 | 31 |
| 2 | **6.0** | **failed after both faults** | **81 of 3,981** | 114 |
| 3 | 4.0 | passed | 0 of 1,104 | 50 |

At least four of the 81 requests never got a final reply. They lay outside the 5 s that a fault excuses. We did not keep the record, so whether they belong to the late recovery is not known.

**Cause.** [Earlier profiles](answer-time.md#what-remains) show CPU time in cold code: the snapshot, the model and the certificate checks of 420 stations. These runs were not profiled.
They leave at most 1 s of margin, and the failed one lost the most time to the host.

**Measured again** after the fix of [the trip search](bug-fault-check-trip-search.md), which ran for each trip while stations were stale. Each row is one run, with the cores shared by all processes.

| Cores | Slowest recovery, s | Late answers | Seconds for which the cores waited for the host |
| --- | --- | --- | --- |
| 32 | 4.6 | 0 | 68 |
| 12 | 4.97 | 17 of 2,756 | 11 |

Six of the 17 were requests of the Java client, 6 s after the restart, that ended with status 429. The check counts that as no final reply, which probably explains the unanswered requests above.
The leader sheds behind a backlog, and its slowest decisions took 67 to 108 ms in cold code.

**What remains.** Nothing was changed for the start itself. Native ECDSA and a snapshot that holds the compiled model are still the next steps.

**Test.** `ColdRestoreTest.compilesTheModelBeforeItsSnapshotIsUsable` is expected to fail. It counts that one part of the work, and not the certificate checks.
