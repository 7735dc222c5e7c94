# Known bug 19: A leader's failure exceeds 250 ms on four cores

**Found by** the fault check on separate virtual machines: up to 782 ms after a kill. There, the successor's state thread [waited for a core](../answer-time.md#leader-failures-on-replicas-with-four-cores)
behind the optimizing compiler. The protocol's share was cut by the [faster takeover](../leader-takeover.md); the wait for a core was not reproduced.

**Measured** at 2f981e13 on an otherwise idle 32-core AMD EPYC virtual machine. `taskset` gave each replica and gateway four cores of its own, and the simulator and the harness twelve.
There were no network namespaces and no added delay. The third successor of each run had restarted about 20 s before.

    scripts/fault-check --restoration --skip-expiry --replicas 3 --seed 91217 --kinds KILL_LEADER --faults 3 --duration 33

| C2 threads, in alternating runs | Late answers | p99, ms | Slowest, ms |
| --- | --- | --- | --- |
| Niceness 10, as shipped | 0 of 7,502; 0 of 5,364 | 53, 47 | 216, 197 |
| `SCHED_IDLE`, by `chrt -i -p 0` | 0 of 5,073; 0 of 8,447; 0 of 7,070 | 56, 34, 38 | 211, 204, 137 |

A third run as shipped has no result. It came first, also created the AOT cache, and was stopped at our limit of 130 s.
Each of the 15 kills took one term, and `RECOVERY` passed. The cores waited for the host for at most 2.1 s in a run.

**`SCHED_IDLE` is still not in the product.** The ranges overlap, and a starved compiler thread on a saturated machine remains untested.

**What remains.** The slow runs had a host that took CPU time, which these lack. Pauses, power loss and three sites were not measured again.

**Test.** `SiteFailoverTest.answersAClientAtAnotherSiteInTimeAfterAGradualCutOff` failed on 4.0.0. At three sites with 2% loss, the slowest of 20 simulated failovers took 239 ms
without any CPU time, and a client at another site adds 20 ms. No test shows the wait for a core: the simulation has no scheduler.
