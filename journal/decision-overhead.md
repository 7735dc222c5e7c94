# The cost of a decision around its proofs

**Problem.** Outside the kernel and its searches, a routine decision spent 46% of its time, and one in a blackout 56%: on affected sections,
notes, the permit's basis and reasons. At tenfold, telemetry cost about as much as all decisions.

## Method

`scripts/replay` omits the deciders, tables and telemetry. So we replayed the histories of four `bench` runs on one thread: decide each logged
request again, filter each logged batch, and apply the entry. That harness is not committed. Times are async-profiler's, on two cores of a
machine with a load average of about 70. The runs alternate 01714c93 and a24b5ae8, and the latter also has a newer conflict check.

| us for a decision, outside `judgeCommand` | Before | After |
| --- | --- | --- |
| Routine | 128, 109, 94 | 39, 49, 34 |
| Blackout | 374, 329, 470 | 105, 82, 74 |
| Restoration | 282, 151, 222 | 179, 97, 165 |
| Tenfold routine | 224, 235, 130 | 48, 58, 49 |

## Each change alone

Each row is a separate part of the same profiles. Medians in us, before and after.

| Change | Routine | Blackout | Restoration | Tenfold |
| --- | --- | --- | --- | --- |
| Affected sections: keep the facts that are false | 24, 4 | 212, 10 | 20, 7 | 108, 8 |
| Notes: test a necessary condition first; index overdue commands | 23, 3 | 24, 9 | 54, 49 | 33, 4 |
| Basis: a reused bit set, and one age for a station | 20, 8 | 91, 30 | 33, 14 | 28, 8 |
| Reasons: parsed templates, loops, no list of all permits | 21, 13 | 20, 16 | 68, 57 | 28, 16 |
| Encoding a proof without a synchronized stream | 5, 3 | 6, 3 | 7, 4 | 6, 2 |

Outcomes, reasons and affected sections stayed equal in 13,670 decisions, as far as we read the differences: 12 listed their notes in
another order, and 12 others differed. The five of those that we read had another proof, and so other counts in their basis.

### False facts

A fact such as "energized" is true after one path, but false only after a whole component: a dead grid, or a live one without an earth.
`LocalColoring` keeps the nodes at which a fact is false, and repairs that set from the change log. True facts are not kept, but each node
remembers the edge that last led to the feature. Version 1.0.0 kept such a set for earths only.

The first version repaired every change. With 2,500 changes between commands (`CheckLatencyBenchmark --conditions CHURN`), sections and notes
rose from 105 to 399 us. It now starts afresh if that is cheaper, and they take 67 us. One run each.

### Telemetry

Nearly all of its time was cache misses: an id's hash table, string and bytes, then a stream, its watermark and its list of gateways.

| Tenfold routine, us for a batch | Filtering | Applying |
| --- | --- | --- |
| Before | 194, 197, 124 | 202, 189, 145 |
| After | 39, 59, 45 | 54, 78, 57 |

Single runs of the steps, as filtering plus applying: 292 us with retained readings in blocks; 154 with ids and streams in flat arrays, and
snapshots matched by position; 82 with the constant fields of streams shared among stations, in a run that was a fifth faster anyway.
Where stations kept falling silent and returning, the hash map of retained readings alone had taken a third, and all steps gave 277 to 73 us.

At 420 stations, filtering halved but applying gained little. Applying allocates a fifth more, because a stream is now rebuilt for each
read. None of those objects stays reachable, but we did not measure the collector's pauses.

## What remains

The profile is flat. A routine permit still allocates 44 kB instead of 66, two thirds of it in the kernel and prover. In a restoration, most of
the rest is further searches: for a hold warning, for the certainty of a reason or conflict, and for further loads. We did not replace
those by tests on colors, which would state each rule twice. The p99 of a blackout's refusals did not improve: 2.1 to 2.7 ms before, and 2.5 to 3.3 after.

## A verdict that depended on the first violating world

Rules share their searches, so a cached proof of one rule can change the world that is found for the next. We had thought that this affects only texts.

- **Certainty** is a proof about all worlds, and **loads** are listed until none is left. Neither depends on the world, within the work limits.
- **Overridability did.** A violation is independent of the unknown readings if it is so for *some* positions of the permitted devices, and
  only those of the first world were tried. On 6,000 random networks, 126 of 6,883 reasons denied an override that the oracle allows; none allowed
  one too many. `PositionSearch` refines the positions by counterexamples, and none of the 6,883 differs.
- An overridable `DISCONNECTOR_IN_TRAVEL` also depended on the order of its disconnectors. Further ones now share the result of the whole rule.

The uncertain point and the path that a text names can still differ, in 7 of 10,000 networks. Each version is true. A search of its own for each
violation would remove that, at the price of searching twice for every refusal, so `returnsTheSameVerdictFromAStateWithoutHistory` still fails on such seeds.
