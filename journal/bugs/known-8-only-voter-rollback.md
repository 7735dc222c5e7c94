# A disk that was rolled back to the only voter elected itself

**Found by** an earlier model-run review.

**How it showed.** In the simulation, a cluster that had grown from one replica committed two histories.

**Cause.** One voter is its own recovery quorum.

**Fix.** With fewer than three voters and witnesses, a restarted replica waits 1 s and one reconnect interval before an election,
and starts none while another replica is ahead of it. It then catches up. If it has already led as the only voter and meets a
conflicting leader or commit, it stops and writes `DIVERGED`, which prevents further starts.

**Still open.** If no replica reaches it during the wait, it elects itself. Its disk, configuration and input then equal those of
a true cluster of one after a restart, which must serve, so no replica can tell the two apart. The same holds for two voters of
which one was removed later, and for a resumed memory image, which equals a paused process. A disk from before the first start
does not wait. If the other replicas have all restarted and know no conflicting commit yet, a replica that has already elected
itself is not stopped.

**Why nothing can prevent it.** Take two runs that are equal up to a time T, with one replica. In the first, the machine loses power at T and restarts. In the
second, the cluster grows and commits, and the whole machine returns to its image of T, cut off from the others. The replica has the same files and receives
the same messages in both, so it serves in both or in neither. Each candidate fails on this pair:

| Candidate | Why not |
| --- | --- |
| Read the other replicas from `peers`, or keep a mark outside the data directory | Both are in the image |
| Ask the gateways for a later term | They are cut off too, and tags need no gateway |
| Start a new incarnation when the cluster grows | It fences the stations, but the replica still confirms tags |
| Never restart a cluster of one unattended | The administrator's confirmation has no more information than a decision to resume the image |

A cluster that `init` creates with three or more replicas has no such image, unless it was forcibly recovered or shrunk to one.

**Cost.** A restart with one or two voters takes 1.2 s longer at the default timeout. A cluster's first start does not wait.

**Test.** `RollbackTest.catchesUpAfterARollbackToTheOnlyVoter` and `stopsAnIsolatedOnlyVoterOnceItReachesTheActualCluster`; both
fail without the fix. `DivergenceMarkerTest` covers the file `DIVERGED` with two real replicas.

**Rerun.** There is no script; it was not run on real processes.
