# Known bug 26: Recovery after a full restart can exceed 5 s

**Found by** the fault check, which measured 5.3 s on 12 cores. **Open: reproduced in one of three runs, and no attempt has helped.**

**Measured** at 2f981e13, with the processes pinned as for [known bug 19](known-bug-19-slow-failover.md). The host was busier than in those runs.

    scripts/fault-check --restoration --skip-expiry --replicas 3 --seed 7 --kinds KILL_CLUSTER --faults 2 --duration 24

| Run | Slowest recovery, s | `RECOVERY` | `ANSWER_TIME`, late answers | Seconds for which the cores waited for the host |
| --- | --- | --- | --- | --- |
| 1 | 4.5 | passed | 0 of 1,157 | 31 |
| 2 | **6.0** | **failed after both faults** | **81 of 3,981** | 114 |
| 3 | 4.0 | passed | 0 of 1,104 | 50 |

At least four of the 81 requests never got a final reply. They lay outside the 5 s that a fault excuses. We did not keep the record, so whether they belong to the late recovery is not known.

**Cause.** [Earlier profiles](../answer-time.md#what-remains) show CPU time in cold code: the snapshot, the model and the certificate checks of 420 stations. These runs were not profiled.
They leave at most 1 s of margin, and the failed one lost the most time to the host.

**Measured again** after the fix of [the trip search](fault-check-trip-search.md), which ran for each trip while stations were stale. Each row is one run, with the cores shared by all processes.

| Cores | Slowest recovery, s | Late answers | Seconds for which the cores waited for the host |
| --- | --- | --- | --- |
| 32 | 4.6 | 0 | 68 |
| 12 | 4.97 | 17 of 2,756 | 11 |

Six of the 17 were requests of the Java client, 6 s after the restart, that ended with status 429. The check counts that as no final reply, which probably explains the unanswered requests above.
The leader sheds behind a backlog, and its slowest decisions took 67 to 108 ms in cold code.

**Attempts.** Each ran three times in a new JVM with the generated options, for 420 stations, on four busy cores and without the AOT cache. None is in the product.

| Attempt | CPU time before | After | Result |
| --- | --- | --- | --- |
| Native ECDSA (Amazon Corretto Crypto Provider 2.5.0), in a program that only checks the 420 certificates | 0.48 s on the checking thread; 0.99 to 1.09 s in the process | 0.20 to 0.23 s, plus 0.22 to 0.26 s to load the provider; 0.99 to 1.04 s in the process | Loading costs what the checks save. |
| No `AlwaysPreTouch`, in a restart of three replicas without gateways | 0.79 to 1.45 s in the leader's collector threads, of 7.6 to 9.7 s until its first term | At most 0.18 s, of 7.3 to 7.9 s | The term began after 5.5 to 6.0 s instead of 5.8 to 7.1. Rejected: G1 would touch those pages in pauses under load, which `JvmOptions` puts at up to 700 ms. |

Two more were rejected without being built:

- **A snapshot with the compiled model.** Compiling takes 0.18 to 0.22 s, and decoding the definition 0.16 to 0.24 s. Both already overlap the rest of the start. A new format could save at most the first, less its own decoding.
- **No 429 from a cold leader.** The Java client gives up after five shed attempts, which takes about 200 ms. Without shedding or with more retries, those requests would be late instead, and [overload](../overload.md) would last longer.

**What remains.** The cost is spread out: in those restarts the JIT compilers took about 30% of the leader's CPU time, and the main thread about 20%. [The phases](../cold-start.md#after-a-power-cut-of-all-replicas) have since been measured, and two of them shortened.

**Test.** `ColdRestoreTest.compilesTheModelBeforeItsSnapshotIsUsable` is expected to fail. It counts that one part of the work, and not the certificate checks.
