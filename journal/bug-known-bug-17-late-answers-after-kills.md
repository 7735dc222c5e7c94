# Known bug 17: Late answers after the kill of a minority

**Found by** the fault check of 3.1.0: 6 of 18,248 answers took up to 396 ms, all after `KILL_MINORITY`, with 12 to 15% steal time. **Open: not reproduced, and nothing was changed.**

**Measured** at 2f981e13 on an otherwise idle 32-core AMD EPYC virtual machine, with five replicas and their safepoint logs. Each of the nine faults killed the leader and a follower.

    scripts/fault-check --restoration --skip-expiry --seed 91210 --kinds KILL_MINORITY --faults 3 --duration 36

| Run | Late answers | p99, ms | Slowest, ms | `RECOVERY` | Seconds for which the cores waited for the host |
| --- | --- | --- | --- | --- | --- |
| 1 | 0 of 4,910 | 46 | 148 | passed | 19 |
| 2 | 0 of 4,843 | 35 | 159 | passed | 3 |
| 3 | 0 of 4,988 | 61 | 214 | passed | 1 |

Each fault took one term, and the successor led 10 to 30 ms after the first follower had lost the leader.

**What remains.** The cause is unknown. Steal time fits these runs and [earlier ones](answer-time.md#on-32-cores), but is not proven. The original run with 36 faults of all kinds
was not repeated, and 214 ms leaves little margin. There is no expected-to-fail test, because no cause is known that a simulated clock could show.
