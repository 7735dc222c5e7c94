# A recovered voter counted as lagging on an idle cluster

**Found by** a model-run review of the code.

**Symptom.** In the simulation, a transfer of leadership to a voter whose disk had been slow was still refused 4 s after its recovery.
Removals use the same test.

**Cause.** `CommitLag` replaced a measurement only at the next commit.

**Fix.** A measurement expires once the voter has been caught up for 30 leader timeouts.

**Cost.** After that time without an entry, a disk that is still slow counts as working. A removed replica still votes until the others
have synced its removal.

**Test.** `DegradedReplicaTest.acceptsATransferToARecoveredDiskOnAnIdleCluster` failed before.

**Rerun.** There is no script; it was not run on real processes.
