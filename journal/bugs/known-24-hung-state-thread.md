# A leader's hung state thread stopped service for 10 s

**Found by** an earlier model-run review.

**How it showed.** In the simulation, no other replica took over.

**Cause.** The consensus thread kept sending heartbeats until the watchdog ended the process.

**Fix.** The consensus thread probes the state thread on each tick, and transfers the leadership after 20 timeouts without a
response. The watchdog still ends that process after 10 s.

**Cost.** Service still pauses for 1 s at the default timeout. A hang before the term's first append is left to the watchdog,
because a replay blocks there legitimately.

**Test.** `DegradedReplicaTest.replacesALeaderWhoseApplicationLoopHangs` and
`StateLoopWatchdogTest.reportsAStuckLeaderThatHasTransferredItsLeadership`, which failed before.

**Rerun.** There is no script.
