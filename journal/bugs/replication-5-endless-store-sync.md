# An endless sync of the archive or history went unnoticed

**Found by** the model-run test of replication and storage.

**How it showed.** The leader took no snapshot, so no follower could catch up.

**Cause.** Only writes of the log had a timeout.

**Fix.** `WriteWatchdog` applies the same timeout to each write and sync of both stores, and to snapshot files and spare segments.

**Cost.** Two short lock operations for each batch.

**Test.** `StoreWatchdogTest`, `ReplicaStoresTest.passesWritesAndSyncsOfBothStoresToTheMonitor` and
`DegradedReplicaTest.stopsWhenOnlyTheWriteOfASnapshotNeverReturns`. The last two fail with the watchdogs disconnected.

**Rerun.** The leader exited after 61 s, for each store. Both controls held.
