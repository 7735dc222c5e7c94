# A hung disk prevented the exit

**Found by** the model-run test of replication and storage.

**How it showed.** The process logged that it stopped, and still existed 45 s later.

**Cause.** The shutdown hook waited for a store whose sync never returned.

**Fix.** `ReplicaProcess.close` abandons each resource after 5 s.

**Cost.** None. A thread that hangs inside the kernel can still delay the end of the process; that was not tried.

**Test.** `ReplicaProcessTest.abandonsAResourceWhoseCloseBlocks`; it fails without the timeout.

**Rerun.** The script and its control held.
