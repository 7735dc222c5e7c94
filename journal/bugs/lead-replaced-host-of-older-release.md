# A replaced host of 3.1.0 kept a replica from its successor

**Removed** in 5.0.0, whose replicas reject peers from before 4.0.0. The code and the tests for those peers were deleted in 951a9144.

**Found by** a model-run review of the code.

**Symptom.** In the simulation, the cluster did not recover from restarts while the old host ran, if either host had the hellos and
heartbeats of 3.1.0.

**Cause.** Both guards against a replaced host need fields that 3.1.0 does not send: the end of its log, and its address.

**Fix.** Without the log's end, the disk that is a voter in the replica's own configuration displaces a former voter, unless that is
ahead of the replica, whose configuration may be rolled back. Without the address, the leader dials the registered one, and admits a
former voter only if that reaches it.

**Cost.** One more connection to a peer of an older release that is no member. A replica that itself runs 3.1.0 has no guard.

**Test.** `DegradedReplicaTest.prefersTheSuccessorOfAReplacedHostAfterEachRestart` failed in its three cases with `LegacyNetwork`,
which removes the new fields. `acceptsAFormerVoterOfAnOlderReleaseAtTheRegisteredAddress` is the control.

**Rerun.** There is no script; it was not run against a real 3.1.0.
