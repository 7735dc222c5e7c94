# One writer and immutable versions

## Problem

In 4.0.0 the state was one mutable object that was not thread-safe even for reads. Up to 14 copies applied every entry: the committed and the speculative state,
six workers, five refusal workers and the shadow observer. Readers used up to six more. Each new copy rebuilt its permit index, and so did each copy after
an activation, or after 8,192 changed keys (about 83 stations). At 4,200 stations a leader's workers used 1.8 cores and a follower's 2.1, for decisions that need 0.6.

## Design

- **Pages.** Arrays over points, nodes, sections and stations are radix trees of three levels (`PagedArray`), and maps are PCollections. A copy shares the root. An instance owns exactly
  the nodes that differ from the tree at its last copy, so it needs no owner token.
- **A version for every entry.** `StateWriter` publishes after each one, in 5 us at 4,200 stations. We had planned one for each batch, and one before each entry that a worker needs. One rule is
  simpler: verification, shadow mode and delegated refusals all get the exact predecessor, and recovery from an exception is a move to the last version.
- **Indexes follow differences, not history.** The plan was to record the keys that each version changed, to advance an index only along predecessors, and to rebuild it otherwise. Instead
  `NetworkState.moveToNetwork` compares the two trees, skips shared nodes, and writes the differing keys to the thread's change log. No lineage exists that could be wrong: an older version and a discarded branch are
  moves like any other. The existing indexes needed no change.
- **Statuses stay flat.** Each context mirrors them in one `byte[]` (0.8 MB at 4,200 stations), so searches read as before. An earlier experiment with paged statuses had cost about 10%.
- **The context is `InterlockState` itself,** not a new class beside it, because every decider already reads through it. It keeps a public `applyEntry` for replays of history, which need no versions.
  `ArchitectureTest` limits the callers.
- **Contexts are pooled** (`ContextPool`). The least recently used one is refreshed every 100 ms, so a new leader and a burst find current indexes. One whose task threw is dropped, since a leader may later trust its index.
- **An activation continues a prepared migration** (`TableMigration`), by the same comparison of pages. The full migration is that code, started from blank tables, so there is no second implementation. Before the approval the leader also builds spare contexts for the next model.
- **A new term restarts timers lazily** (`PermitStore`). Successive restarts equal one with the sum of their unproven times, and a restart only postpones. So each row keeps the term in which it was stored, a read applies what has happened since,
  and a timer that fires early is set again. `isTimerDue` stays exact, because the verifier compares it between replicas. Snapshots have the same bytes. Only a pass over the stations' links remains.

## Each change alone

`scripts/benchmark io.interlock.benchmarks.state.StallTimings 4200 9` has 10,000 permits, 2,000 of them dispatched, 5,000 holds and 10,000 tags. Times are medians of thread CPU time in ms, from one process on a machine whose
other cores were busy. They vary by about 30%. "+" adds the next permit.

| Change | Operation | Before | After |
| --- | --- | --- | --- |
| Pages | Copy or publication | 2 (4.0.0, with permits only) | 0.005 |
| Prepared migration and spare contexts | Activation of a model that shifts every index | 168 + 78 | 7 + 3 |
| Permits indexed by device, clock errors added in place | Leader change | 33 + 44 | 20 to 27 + 34 to 39 |
| A new term logs no key for a moved window end (since replaced by the next row), and the standby has all its indexes | Leader change | 20 to 27 + 34 to 39 | 20 + 2 |
| Timers restart lazily | Leader change; its first time in a process | 20 + 2; 54 + 2 | 2.3 + 1.8; 9 + 2 |
| The permit index updates its devices in ascending order | The check after all stations turn stale; turn fresh | 91; 57 | 63; 38 |
| One status update for each changed reading, not two | All stations turn stale | 90 + 110 | 67 + 114 |
| A change log for a quarter of the keys | 100 stations lose their link | not measured | 4 + 11 to 19 |
| A worker proves the obligations of the permit that it would issue | Share of renewals in the state thread's attempt with hints | 21% | under 2% |

At 12,600 stations with 30,000 permits (`StallTimings 12600 5`, one process), all changes together give:

| Operation | 4.0.0, with permits only | Now | Aim |
| --- | --- | --- | --- |
| Publication | 10 for a copy | 0.006 | 0.1 |
| Hold | 105 | 0.4 | 2 |
| Leader change | 21 + 114 | 8 + 2 | 15 |
| Activation | 186 + 108 | 14 + 3 | 15, missed |
| 100 stations lose their link | 78 for the next permit | 4 + 14 | 15, missed |
| All stations turn stale | 324 | 213 + 223 | |

The first occurrence in a process takes about twice as long, because its code is cold.

`TimedTable` has one hash tree instead of PCollections' `OrderedPMap`, which is two. Its gain was below the noise. These were changed by reading, without a measurement: `hasDispatchedPermit` scanned all permits for each station, the status summary scanned all stations for each
payload with a link event, an activation visited the verifications of every station, and delegation of refusals began only after a whole second, when a burst is over.

Refreshing a context for queries on every replica (d207b585) cost memory without readers, so only existing ones are refreshed. Its extra tasks reordered the simulation, which showed that a starting replica took a replayed entry for an outage.
One of 20 seeds of `SiteFailoverTest` with 2% loss then had a second election (4a7ef627). We did not trace that.

## Risks and their tests

| Risk | Test |
| --- | --- |
| A write reaches a published page | `PagedArrayTest`; `RandomHistoryTest` compares old versions on other threads while the writer continues |
| An index of a discarded version skips a permit | `VersionMoveTest` jumps among versions, discards its own changes, and compares with a new context; `ContextPoolTest` |
| A worker authorizes on an old version | Workers return only hints and refusals; followers verify each decision on its version |
| An incremental activation keeps a permit that it must void | `PreparedActivationTest` compares with the full migration, also from discarded branches |
| The leader no longer applies its entries a second time | `TestInterlock` compares the effects and snapshots of leader and follower; `CommittedState` accepts only a result that continues its own version |
| Persistent maps iterate in another order | `ReleasedHistoryTest` compares bytes with 4.0.0; `TimedTableTest` |
| A lazy timer fires at another time than an eager one | `TimerRestartTest`; the leader changes in `ReleasedHistoryTest` |
| Readers retain versions | Verification holds at most 8,192, and queries one for each worker. Not measured under load |

Each of eight deliberate omissions in the comparison of pages and in the incremental migration failed one of these tests.

## What stands in the way

**In a cluster, the state thread mostly repeats the workers' checks.** A profile of the leader in the large restoration (32ba6ef4, 32 idle cores, with auto-reclose equipment) had the thread 69% busy. 73% of that was the attempt after a
worker's search, and 34 points were the regions of the conflict check, 15 of them on the contracted graph. Requests had a p99 of 69 ms and a maximum of 353, and none failed. The replicas' CPU time had fallen from 206 to 151 s
between 72447be2 and 03d62873, which also differ in the contraction and the workload.

**Hints save the state thread only a fifth to a quarter.** For 1,000 random breaker commands at 4,200 stations it needed 422 ms alone, and 325 ms with a worker's hints. For random switches it needed 259 and 212 ms. After the
change to the renewals, an attempt that ends in a permit has this flat profile:

| Part | Share |
| --- | --- |
| Regions and candidates of the conflict check | 20% |
| Notes and basis | 20% |
| Applying and publishing | 17% |
| Following the permit index | 13% |
| Own rules, of which half follows the contraction | 10% |
| Affected sections | 4% |

We did not build the validation of a worker's whole check by its reads. Nearly every opening has a group without a region, so the state thread needs its index anyway, and the contraction hides reads. We first judged the gain small from
the profile above, which has no trips. The cluster's profile shows that this was wrong for a storm. The next steps, in the order that we would try them:

1. **Confirm on the exact version.** Apply the permits that workers predict to a scratch branch, let workers run the whole kernel on each exact predecessor, and log the longest prefix that they confirm. A mismatch is itself a valid answer, and the
   rest is a move to an earlier version. It needs no new trusted code, and removes the whole check from the state thread. But each request is checked twice, each worker follows every change, and telemetry must wait or be applied again.
2. **Reuse a worker's regions** if their recorded reads agree, as `RuleCheck` does for the command's own rules. That covers the searches of single nodes, about half of the 34 points. Contracted ones need supports that name components.
3. **Write notes, basis and the encoded proof on a worker,** on the exact predecessor, and replace the entry before it is encoded, as a delegated refusal does. Step 1 includes this.

**Staleness is still stored by point, and a simultaneous silence stalls the state thread.** With grid-following sources, on a busy machine and under a profiler, half of 4,200 stations
turning stale in one entry took 53 ms, and the next check of a context 117 ms. Three quarters of the second part were the permit index, which since visits the watchers of each block once, not for each key.
The first part is 250 ns for each point, without a dominant step: the reading, its status, its retained value, the versions of its sections and its recent movement. A status by station would remove only the
first two, and add a load to every read of a search, so we did not build it. Each station has its own timer, and probes are 200 ms apart, so a real silence probably spreads that work over several entries;
that was not measured. To remove it, retained readings and section versions must be stored by station too, as one loss version that their readers combine with the point's own.

The model has [left the snapshots](model-chunks.md).

**Also open:** searches and delegated refusals still have separate threads, and the packages `table` and `supervision` each have over 20 classes.
