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
Building it takes 1.2 s, so a thread does that for the active and each proposed model. It also selects the candidates when a name is resolved, which then takes 0.5 ms.

**Event streams.** With those changes, streams were still silent for 7 s, and failed 800 times in 20 s. The overview filled each round of 200 ms, and a round gave each stream one batch of 128 kB
of the log. That is slower than the log grows, so streams counted as replays, which wait for idle time. Now a live stream takes batches until it has 16 kB of its own events,
and a slow round is followed by as much idle time.

**The plan** spent 70% in six searches of the whole grid, and 16% in indexing the permits for a new context. Together, depth-first order, flat statuses,
two searches made conditional and borrowing the warm context took it from 540 to 393 ms; bit sets in `SideEffects` then gave 263.

## Labels by station

Plans, the overview and the alarm scan all need the components of the whole grid. We had planned lazy, local answers for plans. That would have changed which nodes a study de-energizes, because one rule
asks whether any indirect infeed exists, and it would have helped neither of the others. Instead `ComponentLabels` keeps each station's own components from the latest labeling, relabels the stations
in which a switch differs, and joins the parts by union-find. Its results are those of a plain search. It compares bit sets of the conducting switches, so it needs no change log, and any version can follow any other.
That pass is still linear in the grid, at about 1 ms.

The same command on a busy machine, as median; 90th percentile in ms. Each row adds to those above it, and ran once. Unchanged code varied by a factor of two.

| Change | Plan of one line | Preview | Overview round | Alarm scan |
| --- | --- | --- | --- | --- |
| Before | 263 | 0.5; 36 | 129 | |
| Labels by station, and features only from active points | 126; 219 | 0.7; 36 | 35 | 83 |
| A plan checks isolation without conflicts; previews list 2,000 changes; no views of empty groups | 35; 120 | 0.4; 21 | 26 | 35 |
| Pooled visited sets; earth facts restored after an overlay | 42; 146 | 0.4; 8 | 16 | 47 |
| One marking of the possible supply less; 200 plans instead of 40 | 36; 97 | 0.3; 6 | 32 | 53 |

- **The check of a portable earth** listed the obligations of every permit, several times for each plan. A plan places no tag, so it now asks only the rules. `AddTag` still pays about 5 ms at 4,200 permits.
- **The slow previews** closed an earth on a live line. That recolors a whole voltage level, which was a response of many megabytes. The overlay also erased the knowledge that the grid has no
  earth, so the next previews flooded it. Our first fix of that did nothing: the same device was repaired once as the previous one, before the flag was set.
- **With many silent stations,** the zone for "further out" was the whole grid, and took 64% of all plans in an overloaded cluster. The search now stops at the limit of a plan.
- The event hub alternates between two contexts. Each round had created one, with cold local colors.
- One account had 256 streams, so 300 consoles that share it did not all get one. The limit was never by address.

With 300 consoles and a model update on an idle machine, no read or stream failed in six runs. In the three with the final collector settings, the medians were 69 to 80 ms for a plan, 8 to 12 for a preview,
and 6 to 10 for a station view or search. Their p99 was 40 to 1,200 ms, probably from the activation, after which the contexts for queries are rebuilt.

## Repeated checks

A plan's alternatives and its minimization reach the same readings many times, so a study now keeps each verdict under a hash of the changed readings. On two cores of a busy machine, a line's plan fell from 37 (p90 100) to 20 and 22 ms
(41 and 46). A supply plan repeats almost no check, and gained nothing.

## Fewer passes over the grid

A line's plan labeled or marked the whole grid five times, in a quarter of its profile, and searched twice for the supply after each opening. Its side effects now search from the opened switches, and the second search
runs only if the first ends at no source. We measured both together, by `ReadTimings 4200` in two runs on a busy machine, as median; 90th percentile in ms:

| Version | Plan of one line | Preview |
| --- | --- | --- |
| 4df17610 | 24 and 26; 59 and 68 | 0.3; 4.4 and 4.9 |
| With these changes, and the [risks](planning-limits.md#risks) | 18 and 16; 55 and 49 | 0.5; 5.5 and 5.2 |
| The same with ratings, whose flows are estimated | 50 and 47; 82 and 78 | 0.7 and 1.0; 25 and 34 |

## What stands in the way

- **A line's plan meets 20 ms only in the median, and not with ratings.** Checks of its steps and their alternatives take 40%. Predicting the later restoration takes 30%, those checks included.
- **A whole-grid supply plan misses 1 s.** See [deferred checks](supply-plans.md#deferred-checks).
- The overview and the scan still visit every node, in tight loops. Reusing the summaries of unchanged stations is the next step.
- Give the contexts for queries spares for a proposed model, as the workers have.
