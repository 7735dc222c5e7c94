# Known bug 18: Elections without a fault

**Found by** the fault check of 3.1.0 on virtual machines with four cores: seven elections in 360 s, with up to 26% steal time. **Open: one cause is fixed.**

**One sufficient cause.** A collector pause stops the leader's heartbeats, and followers cannot tell it from a hung leader. They wait for `leaderTimeoutMs`, 50 by default,
and pauses of up to 93 ms [were measured](../answer-time.md#causes). Whether pauses caused those seven elections is not known.

**Measured** at 2f981e13 with `-Xlog:safepoint,gc,gc+cpu`, in the runs for known bugs [17](known-bug-17-late-answers-after-kills.md) and [19](known-bug-19-slow-failover.md). Each had about 40 s of load.

| Replicas | Runs | Safepoints | Over 35 ms | Longest, ms | Elections after a leader's silence, without a fault |
| --- | --- | --- | --- | --- | --- |
| Three, on four cores each | 5 | 840 | 2 | 38 | 0 |
| Five, sharing 32 cores | 3 | 845 | 12 | 52 | 0 |

All 14 were young collections, with at most 7 ms to reach the safepoint, at most 10 ms of system time, and no growth of the heap.
Ten fell into the first 3 s after the first term; a replica that still warms up waits three timeouts. The other four took 35 to 41 ms.
The remaining terms began without a lost leader, just after the start or at the end of a run, which fits the transfers by a leader that is loading or shutting down.

**Why it is open.** A pause of 41 ms is within 10 ms of the timeout, so a host that takes a quarter of the cores' time can exceed it. A timeout of 100 ms would cover the measured pauses,
but adds 50 ms to failovers whose slowest answers already take up to 216 of the 250 ms. A smaller young generation [costs capacity](../capacity.md), and
ZGC [costs CPU time on the state thread](../jvm-options.md#collectors). None of these was tried again, because no run had an election to compare.

**A second cause, fixed.** G1 made [full collections](../takeover-under-load.md#what-the-timeline-showed-ffc960ef) of 75 to 170 ms as classes loaded, up to 30 s after a start. `-XX:MetaspaceSize` now avoids them.

**Test.** `FailoverTest.replacesALeaderDuringItsCollectorPause` is expected to fail. On the simulated clock, a leader keeps its term through a pause of 30 ms and loses it in one of 93 ms.
A fix that shortens the pauses must lower that figure in the test.
