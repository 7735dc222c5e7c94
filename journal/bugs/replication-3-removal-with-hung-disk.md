# A removal left no working majority

**Found by** the model-run test of replication and storage.

**How it showed.** With the disk of r3 hung, the removal of r2 was accepted, and service ended.

**Cause.** Heartbeats counted as proof of work, and never wait for the disk.

**Fix.** `LogShipper.isWorking` also requires that a voter syncs committed entries within 3 timeouts. As a disk can fail just
before the request, the removed replica also stays a voter until a majority of the others has synced the removal.

**Cost.** A removal is also refused if it would depend on a disk that is merely that slow.

**Test.** `DegradedReplicaTest.refusesARemovalThatLeavesAVoterWithAHungDisk` and
`keepsTheRemovedVoterIfADiskHangsAtTheTimeOfTheRemoval`, which failed before.

**Rerun.** The script and its control held.
