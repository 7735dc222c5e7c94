# A leader without gateways kept choosing a slow follower

**Found by** the model-run test of replication and storage.

**How it showed.** 10 of 32 handovers took over 1.8 s, and up to 9 s.

**Cause.** The transfer to the slow follower timed out. The healthy follower's attempt failed meanwhile, and lost its contact
period.

**Fix.** A transfer to a voter whose disk lags is refused at once, and a follower that reports during a transfer keeps its period.

**Cost.** An administrator's transfer to such a voter is refused too.

**Test.** `DegradedReplicaTest.refusesATransferToASlowDiskWithoutHoldingAppends`, which failed before. No test isolates the kept
period.

**Rerun.** The script held in 3 of 3 runs of 16 handovers. The control held, before the correction below.

**Failed attempt.** The first version forgot the lag once the disk had caught up between two entries, and 4 of 64 handovers took about
2.2 s. `refusesATransferToASlowDiskThatHasCaughtUpBetweenEntries` covers that.
