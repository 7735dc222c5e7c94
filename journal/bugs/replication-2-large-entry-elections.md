# A large entry on a slow link deposed every leader

**Found by** the model-run test of replication and storage.

**How it showed.** At 20 Mbit/s, a model proposal caused 73 terms and a 503.

**Cause.** Only a complete request counts as contact with the leader, and one of 512 KiB took 210 ms.

**Fix.** Fragments have at most 16 KiB, and a request ends once it has that size. The simulated network can now limit bandwidth.

**Cost.** A large entry takes 32 times as many log indexes; the effect on throughput was not measured. Entries behind it still
wait for it.

**Test.** `DegradedReplicaTest.commitsALargeEntryOnLinksOf20MegabitsWithoutAnElection`, which failed before.

**Rerun.** The proposal got 200 after 3.2 s, with no new term. One of 24 commands took over 250 ms (547 ms). The control held.
