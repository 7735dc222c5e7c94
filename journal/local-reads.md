# Local reads

**Problem.** With 300 consoles at 4,200 stations, 67% of the reads and 5% of the commands failed, and collector pauses took 31% of the leader's time
([table](time-breakdown.md)). We expected the station view's recoloring to be the cause. The search was worse: it allocated 270 MB.

`scripts/benchmark io.interlock.benchmarks.state.ReadTimings 4200` times each read on a state with 4,200 permits and 8,400 tags. Cells give the median thread CPU time in ms and
the allocation in MB. The machine was overloaded, and an idle one is probably much faster.

| Read | Before | After | Change |
| --- | --- | --- | --- |
| Station view | 175; 14 | 0.15; 0.06 | `StationView` uses `LocalColoring` and the tables' indexes |
| Search for a switch | 290; 269 | 0.5; 0.14 | `SignatureFile` |
| Search for a prefix of a station's name | 326; 237 | 2.3; 0.6 | the same |
| A round of 90 station streams | 223; 18 | 9; 8 | `GridView` keeps a version, and computes each part at its first use |
| A round of an overview stream | 203; 33 | 129; 32 | `Coloring` reads the flat statuses, and only moved switches can have tripped |
| Plan of one line | 496; 87 | **263**; 48 | below |
| Preview | 0.5, but a p90 of **36** | the same | |

**The search index.** Estimates: one lowercase text of all elements takes 22 to 40 MB and 10 to 20 ms to scan, and posting lists of trigrams take more memory. We built a bit-sliced
signature file instead: a Bloom filter of 4,096 bits for each 128 elements, about 4 MB in all. The old filter still checks each candidate, so results and their order are unchanged.
**The first search of each model builds it, in 1.2 s,** and other searches wait for that on the threads that previews use too.

**Event streams.** With those changes, streams were still silent for 7 s, and failed 800 times in 20 s. The overview filled each round of 200 ms, and a round gave each stream one batch of 128 kB
of the log. That is slower than the log grows, so streams counted as replays, which wait for idle time. Now a live stream takes batches until it has 16 kB of its own events,
and a slow round is followed by as much idle time.

**The plan misses its target of 20 ms.** It spent 70% in six searches of the whole grid, and 16% in indexing the permits for a new context. Together, depth-first order, flat statuses,
two searches made conditional and borrowing the warm context took it from 540 to 393 ms; bit sets in `SideEffects` then gave 263. What remains:

- `VoltageFollower`, `SideEffects` and `UncertainSupply` each mark the supplied nodes of the whole grid before the first step (41%). They need lazy, local answers, as `LocalColoring` gives.
- The check of a portable earth visits every permit without a support (30%).

**Next.** Make those three classes local. A slow preview spends 64% in `LocalColoring`'s searches on single nodes, which the station contraction could shorten.
Advance the overview by the changed keys, build the search index at a model's proposal, and use it in `ElementResolver`, which still scans the model for a name.
