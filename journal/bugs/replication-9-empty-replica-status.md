# The status of an empty replica hid the cause

**Found by** the model-run test of replication and storage.

**How it showed.** `interlock status` showed a general 503.

**Cause.** A replica without a state knows no user, so authentication failed before the status was read.

**Fix.** That error now contains the detail, which `/health/ready` already shows without a token.

**Cost.** None.

**Test.** `RestartedReplicaTest.namesTheEmptyDiskWhenItCannotAuthenticate`, which fails without the fix.

**Rerun.** The script and its control held.
