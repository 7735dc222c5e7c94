# Cluster identity and forced recovery

## Problem

An incarnation is the wall time of `init`, `restore` or `recover`, and a replica exited as soon as any peer's hello had a greater one.
In a model-run test, one replica started on the data of a later `init`, with its own certificate. The two healthy replicas exited, and told
the administrator to move *their* data away (new-3). The data of a trial restore has the same effect.

## Options

| Option | Result |
| --- | --- |
| A cluster id in the hello | Misses a trial restore, which has the same id, and all data of 4.0.0, which has none. A foreign log with one voter still elects itself, and the gateways follow it. Not built |
| A replica with a working quorum never stops | After a forced recovery behind a partition, the old majority would keep confirming tags that no gateway's leader has. Not built |
| Infer a leader from a log that grows between hellos | Needs no new field, but old replicas could commit for another 500 ms. Not built |
| **Only an active incarnation stops a replica** | Built: `IncarnationFilter`. One flag in the hello. A single foreign replica of a cluster of three never has a leader |
| **The configuration names its data** | Built: `ClusterIdFile`. The foreign replica exits before it opens a port, so it cannot mislead a gateway either |

The two chosen checks cover each other: the first needs no setting, and the second covers a foreign log that elects itself.

An empty replica had the same fault: it adopted the greatest incarnation for ever. It now prefers an active one, and gives up one that no
replica with a log has named for 30 leader timeouts.

**Cost.** After a restore, a replica that was left on its old data no longer exits until the restored ones have a leader. With three replicas they
cannot, so every `detail` names the mismatch.

**Limits.** A forced recovery of a *copy* of this cluster's disk equals a real one, and stops the others if it is started as a member. A configuration of
4.0.0 has no `clusterId` until the administrator adds it; until then, 4.0.0's data of a cluster of one still passes for a forced recovery.

## Selecting the survivor (new-20)

`recover` saw one disk, so the manual alone prevented the choice of a shorter log ([operations-1](bugs/operations-1-wrong-survivor.md)).
`SurvivorSurvey` now sends each other replica a hello of an impossible incarnation, with the stopped replica's certificate. The answer already holds
the end of the log, also from 4.0.0, and the receiver keeps no state. `/v1/status` would have needed a token and the HTTPS authority.

A stopped survivor cannot be told from a lost one, so the command lists the replicas that it did not compare. The manual now keeps the other
survivors running, which is safe because the command refuses while any of them has a leader.

## Restored directories (new-22)

`audit verify` rejected a directory that `restore` had just written, because it had no history store. `restore` now creates an empty one. Accepting a
missing store instead would have let an audit pass after its deletion. `restore` also refused an empty mount point.

## Tests

All six cases of `ForeignIncarnationTest` failed before the change. `ClusterIdFileTest` and `StorageFailureTest` cover the rest.
In one run on real processes, a cluster of 4.0.0 answered the survey, two replicas were upgraded, one with a new `clusterId`, and the mixed cluster recovered
from a power cut with one empty disk.
