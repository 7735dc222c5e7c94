# core-105, core-107, replication-100, replication-101: A replaced host kept its successor out

**Found by** the model-run tests of the core and of the operators' tools.

**How it showed.** The old host of a replica ran again.

- core-105: It had an empty disk, and replaced its successor while that restarted.
- replication-101: Two successors each reached the other's old host, and never each other.
- replication-100, core-107: An empty replica kept the session of an old host of 3.1.0, so it helped elect no leader, or followed none.
- In the simulation: after `cluster remove` and `cluster add`, the leader admitted the old host.

**Cause.** The guards applied only to a former voter, and only while its id had a voter. A replica with any session for an id did not dial
the registered address. An empty replica knows neither a configuration nor registered addresses.

**Fix.**

- The leader admits a disk only at the registered address, which the hello names or a dialed connection proves.
- A replica dials the registered address while a non-member from another address has the session. The process there displaces that
  non-member, unless it is ahead of this log, which may be rolled back.
- An empty replica gives the session of a leaderless peer to another disk of that id after 20 timeouts. Hellos of 3.1.0 cannot order the two.

A first version recognized the empty replica by an empty configuration, and still failed the test; it now checks the end of the log.

**Cost.** A new host joins only after `cluster add` with an address that is its own or reaches it. An empty replica beside an old host
can wait 20 timeouts longer. A replica that itself runs 3.1.0 has no guard.

**Limit.** The first version guessed that a cluster had moved; see [replication-111](replication-111-moved-cluster-rejects-new-disk.md).
An old host that names the registered address as its own cannot be told from the successor's new disk.

**Test.** In `DegradedReplicaTest`, these failed without the fix: `ignoresAReplacedHostWithAnEmptyDisk`,
`connectsTwoSuccessorsThatEachReachTheOldHostOfTheOther`, `connectsAnEmptyReplicaToTheSuccessorOfAReplacedHost`,
`connectsAnEmptyReplicaToALeaderWhoseOldHostRuns` and `admitsOnlyTheRegisteredHostAfterARemoval`. The controls are
`admitsANewDiskAfterTheWholeClusterHasChangedHosts` and `admitsANewDiskWhoseConfigurationHasAnotherNameForTheRegisteredAddress`.

**Rerun.** The four scripts, `--restart-others` and their controls held on a real cluster, in one run each.
