# A replaced host kept a restarted replica from its successor

**Found by** the model-run test of replication and storage.

**How it showed.** The restarted replica connected to the old host, and refused the new one.

**Cause.** The first responsive process of an id kept the session.

**Fix.** A hello carries the end of the sender's log and its configured address. A different disk with a later log displaces a
former voter. The leader also no longer lets a former voter at an unregistered address replace its successor while that restarts.
The old host does not exit, because one peer's configuration may be rolled back.

**Cost.** Two fields in the hello, which older releases ignore.

**Test.** `DegradedReplicaTest.prefersTheSuccessorOfAReplacedHostAfterEachRestart`, which failed before.

**Rerun.** The script and its control held.
