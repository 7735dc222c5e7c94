# Log time jumped although a peer had a bound

**Found by** the model-run test of replication and storage.

**How it showed.** After a restart of two of three replicas, an open override expired.

**Cause.** A leader that never had a bound assumed a restart of all, and asked no peer.

**Fix.** `ClockSynchronizer.fetchBound` asks whenever there are peers.

**Cost.** After a restart of all replicas, the first term starts 100 ms later.

**Test.** `RestartedReplicaTest.continuesLogTimeFromTheBoundOfTheOnlyReplicaThatKeptRunning`; 3 of its 5 seeds failed before.

**Rerun.** The script and its control held.
