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

**What remains.** There was no time for a fix. Native ECDSA and a snapshot that holds the compiled model are still the next steps.
There is no expected-to-fail test, because the simulated clock does not count the time of cold code.
