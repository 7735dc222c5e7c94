# The cost of a step

After the [local proofs](local-proofs.md), a routine request had 450 steps but took over 100 us, and allocated 66 kB. We aimed at a
third of both, with the same verdicts. **We reached 1.4 to 1.9 times in time, and 1.5 to 2.5 times in allocation.**

## Roofline

We had assumed 10 ns for visiting a node. On a shared 2.8 GHz Xeon, with everything in the cache, a bare breadth-first search without
branches took 14 to 20 ns, the prover 63 and the kernel 78. A load that missed the 1.25 MB second-level cache took 175 to 200 ns, and
allocating 64 bytes 13 ns. A search in a real request has about 20 visits, runs on a cold part of the model, and takes over 100 ns for each.

A routine request has only 3 searched formulas, 48 formula nodes and 96 visits of the prover. No method has 5% of its samples.

Steps are not equal in time. We estimate 60 ns for one of a formula, 150 for one of the kernel, and 500 for the four visits of a long search.
We left the weights alone, so that the gate's figures stay comparable. The slowest request at tenfold took 0.7 to 1.0 us for each step
of the largest one.

## Result

`scripts/replay` with the replicas' earlier inlining limits, 9087580a against 09c7e11e, alternately on a 32-core EPYC virtual machine,
with ten replays at once. Thread CPU time of a whole request in us; cells list all three runs.

| Trace | Mean before | Mean after | p99 before | p99 after |
| --- | --- | --- | --- | --- |
| Routine | 179, 199, 125 | 130, 136, 123 | 724, 797, 540 | 505, 521, 493 |
| Restoration | 513, 584, 427 | 358, 340, 328 | 3,532, 4,181, 3,146 | 2,485, 2,295, 2,429 |
| The same, with C1 only | 1,171, 1,377, 908 | 787, 818, 714 | 7,824, 8,690, 5,896 | 4,989, 5,406, 4,433 |
| Blackout | 688, 788, 533 | 478, 561, 486 | 7,269, 7,784, 5,292 | 4,233, 4,830, 4,393 |
| Crowded | 864, 955, 669 | 665, 514, 555 | 11,329, 12,131, 8,145 | 9,030, 6,472, 6,894 |
| Tenfold | 1,018, 1,156, 1,021 | 563, 468, 545 | 12,362, 13,672, 12,051 | 5,794, 4,471, 5,131 |

A check allocates 43 kB instead of 66 in the routine trace, 88 instead of 163 in the restoration, 52 instead of 129 in the blackout,
and at most 98 instead of 248 at tenfold. Outcomes and reason codes of these five traces are unchanged. In two of them, some refusals
have another text, because the search finds another violating world. The kernel grew by about 60 lines.

## Each change alone

The Xeon's speed varied twofold, so two versions ran in one JVM and took turns after every 400 requests. Only the two figures of one cell are
comparable. They are medians of 3 to 6 passes in one run, without the basis and the affected sections.

| Change | Time of a check, us | Other effect |
| --- | --- | --- |
| Pooled arrays; a path is traced only for a proof | Restoration 513 to 510 | 163 to 123 kB |
| One recorder, one array of visited nodes, formulas without lists or generated `equals` | With the row above, 457 to 380 | 102 kB |
| Arrays in the formula tree; no hashing of proof steps | 391 to 375 | 93 kB |
| Batches of visits, without a branch on a switch | 274 to 268; blackout 203 to 180 | A cached flood: 63 to about 42 ns for a node |
| `IslandCache` | With its two neighbors, tenfold 589 to 427 | Tenfold 1,864 to 1,532 steps, and the maximum 149,617 to 75,179 |
| Barrier filters start with 256 nodes of a component | Not isolated | 0 to 4% fewer steps |
| The kernel reads an edge once | Not isolated | A visit in a silent area: 96 to 69 ns |
| Plain arrays in the recorder | With its two neighbors, restoration 369 to 369, blackout 294 to 265 | A recorded visit: 79 to 60 ns |
| A long search accepts a known cut one round earlier | Not isolated | p99 of the blackout's steps: 16,421 to 13,693 |

**Islands.** At tenfold, half of the prover's visits flooded the same few islands again for each rule, world and explanation. A set of
nodes and the edges that leave it are facts about the model alone, so they need no invalidation: if none of those edges conducts in
the current graph, no path leaves the set. Consulting every island at once cost the crowded traces 1 to 2% in steps. So a search
first does a sixteenth of the work, and an island that keeps failing is dropped.

## What failed

| Attempt | Result |
| --- | --- |
| Touch all cache lines of a station when a search enters it | Restoration 268 to 269 us. A tenfold attempt with hints, also in the kernel: 120 to 125 |
| Copy a search from another frame of the check if no edge so far differs. 49 to 61% of the visits repeat a start and a node | Up to 4% fewer steps, but routine 58 to 58 us, restoration 212 to 207, crowded 465 to 485 |
| Try the long paths of the check again in other frames | 0 to 3% fewer steps, but the worst request with 90% silence rose from 543,166 to 807,832 |
| Filters of 512 or 128 nodes, without a longer second try | 2 and 15 more undecided requests |
| Batches in `RegionSearch` | With 90% silence, 2% more steps |
| Local proofs from the round of 32 visits on | 1 to 3% more steps |
| Accept a known cut two rounds earlier | Blackout 1,338 to 1,444 steps |
| Non-temporal prefetching of new objects; compact object headers | Within the noise |

## Next bottlenecks

- With hints, the kernel's traversal is 30% of a tenfold attempt, and evaluating the violating worlds again is 20%.
- The kernel still walks the cut around a dead grid for each request: 8,800 steps for `LOAD_INTERRUPTION` in the blackout. An island
  in the kernel would end that, but would be trusted code.
- A dispatch builds each formula and checks each proof again. Comparing the statuses that the first check read would save an estimated
  tenth of a routine request, also in trusted code.
