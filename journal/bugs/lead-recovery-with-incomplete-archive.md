# Forced recovery accepted a survivor with an incomplete archive

**Found by** the model-run test of replication and storage, as a lead.

**How it showed.** `recover` succeeded on a survivor without its archive. By the code, it then waits forever for peers that the
manual has emptied.

**Cause.** `recover` read only the log.

**Fix.** It first follows the hash chain up to the version that the snapshot needs, and refuses otherwise. Its message says how to
supply another survivor's archive.

**Cost.** `recover` reads the whole archive once.

**Test.** `StorageFailureTest.refusesForcedRecoveryUntilTheSurvivorHasACompleteArchive`, on real processes; it fails without the
check.

**Rerun.** The lead has no script.
