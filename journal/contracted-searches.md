# Searches on contracted stations

**Problem.** In 4.0.0 the worst decisions at 4,200 stations cost over 100 full recolorings. A negative answer traversed a whole component, in the prover and again
in the kernel. A conflict region beyond its step limit became the whole grid, so one dispatched permit at a silent station left distant commands undecided.

**Result** of the first stage; the [second](#auto-reclose-wind-farms-and-the-remaining-long-searches) has the current figures. No request of 18 hard traces is undecided; 4.0.0 left 178. Five traces from new seeds have 2 among 84,383. **The limit of 25 ms for each request, the
tenfold restoration's mean of 0.2 ms, and "short traces are no slower" are missed.** Steps are exact. Times are thread CPU time on four shared cores, under a load
average of 20 to 130, and varied twofold between runs.

## Design

A switch that is known and has no permit or trip has one position in every world. `StationComponents` contracts those within each changed station, and
`GridComponents` joins the results with a flat union-find over the nodes that have a line to another station. One contraction serves the three views in which
searches get long. The [safety argument](../docs/safety.md#the-contraction) has the conditions.

- **Vertices keep node numbers and exits keep edge numbers,** so the existing searches run on either graph through `Graph`. The prototype had a second set of
  searches, and a contraction for each view.
- **A formula is solved on single nodes until one search exceeds 512 visits,** and then again on the contraction. So local proofs keep their supports. Limits of 128 and
  256 changed the gate's means by under 4%.
- **The coarse graph** makes the inside of a silent station one vertex. It serves the regions of conflicts and long cuts.

## Each change

Mean steps; maximum in thousands; undecided requests. Changes that were measured together share a row. A blank cell was not run.

| Change | Blackout | Restoration | Mass silence | Half silent | Hot stations |
| --- | --- | --- | --- | --- | --- |
| 4.0.0 | 62,787; 2,976; 0 | 3,094; 2,011; 44 | 16,582; 6,814; 124 | 7,319; 656; 7 | |
| The prototype | 5,560; 1,680; 0 | 1,315; 521; 1 | 7,770; 2,264; 95 | 5,271; 456; 0 | 3,810; 906; 0 |
| The contraction, coarse regions, no traveling disconnector with a dead end (af57a4e4) | 2,298; 80; 0 | 1,287; 452; 1 | | 2,708; 125; 0 | 3,670; 901; 0 |
| Short proofs before a coarse region; no support recorded where none was watchable | 2,337; 79; 0 | 1,116; 447; 0 | 3,049; 606; 7 | 3,205; 128; 0 | 3,679; 889; 0 |
| Directed searches, coarse cuts, one list of loadable disconnectors, supply nodes, two shortcuts (af553acb) | | 1,061; 400; 0 | 2,693; 331; 0 | 2,299; 105; 0 | 1,228; 145; 0 |
| Two narrower exposures, splits of hard partial cases (f12fa8e1) | | | 2,074; 471; 1 | | |
| Routes that avoid a zone's barrier | 2,065; 33; 0 | 1,032; 71; 0 | 2,038; 136; 0 | 1,942; 74; 0 | 1,571; 570; 0 |
| A bypass stated in one frame (01645363) | | 1,032; 71; 0 | | | 1,133; 108; 0 |

Gains of single changes, in thousands of steps for the request that prompted each:

| Change | Before | After |
| --- | --- | --- |
| Each side of a long connection heads for the other's station | 377; 503 | 90; 59 |
| A close loads nothing in a station that no voltage can reach | 707 | 109 |
| An opening outside every loop of switches removes no bypass | 150 | 29 |
| The list of loadable disconnectors | 80 | 42 |
| Cuts on the coarse graph | 361; 436, undecided | 119; 154 |
| No exposure for an unknown disconnector on the far side, measured with a narrower row that then proved redundant | 407; 724, undecided | 7; 7 |
| An earthed side must lose its voltage or every possible source | 250; 447, undecided | 40; 14 |
| Routes that avoid a zone's barrier | 407; 471, undecided | 14; 27 |

The routes around a zone's barrier (01645363) first made four seeds of `EvaluatorPropertyTest` undecided: where the narrower filter left no path, no cut proved that, and the search
had nothing to split on. It now falls back to the plain route, which costs two gate traces at most 10 steps. The hard traces were not replayed after that.

## Time

Mean and maximum in ms, each request's least of two or three passes. The 4.0.0 runs had the same machine, at other times.

| Trace | 4.0.0 | Now |
| --- | --- | --- |
| Blackout | 22; 1,456 | 1.6; 31 |
| Blackout at 30 times | | 1.4; 35 |
| Restoration | 1.1; 911 | 0.27 to 0.37; 14 to 24 |
| Restoration at 30 times | | 0.30; 68 |
| Mass silence | 5.4; 1,437 | 0.68; 123 |
| Half silent | 2.0; 275 | 0.60; 54 |
| New seeds: restoration, blackout, reclose burst | | 0.34; 15, then 1.3; 38, then 1.0; 41 |
| New seeds: mass silence, half silent | | 0.74; 629, then 0.80; 904. Each maximum is the undecided request |

The gate's traces all take fewer steps than in 4.0.0. In three simultaneous runs, `islands` was faster, `tenfold` took 397 to 482 us instead of 314 to 335,
`half-silent-crowded` 364 to 413 instead of 283 to 326, and the ranges of the other six overlap. We did not profile the two; the contraction's upkeep is not counted in steps.

**Verdicts.** Among 249,621 requests compared with 4.0.0, 174 undecided ones are now permitted and 4 refused; no other outcome changed. In 62 refusals by a locked rule,
a further reason appeared or, once, ended at its short limit. In six traces, all 20,566 violating worlds of commands and conflicts held on single nodes.

## Roofline

A decision needs its local work, about 0.1 ms. One with a global question also needs the contraction to be current: 0.07 to 0.13 ms at 4,200 stations and 0.4 ms at
12,600, measured in a loop. So the floor of a restoration's mean is about 0.11 ms, and we are at 2.5 to 3.4 times that, with a flat profile. The worst decision needs a
few coarse regions of 1 to 3 ms each, about 10 ms; restorations and blackouts reach 1.5 to 7 times that, and mass silence 12 to 90 times. Contracting all stations took
46 to 90 ms, so contexts are prepared, and each check reduces the backlog.

## What failed

| Attempt | Result |
| --- | --- |
| Starting again on the contraction after 512 steps of any kind | Small networks switched too, and their reasons depended on cached proofs |
| A limit for single nodes that shrinks with the network | Small grids lost their supports and the basis of their permits. Tests now set the limit |
| The coarse region of an opening before its permits' own proofs | 28% of the restoration's time, and 43% with half silent |
| Postponing a hard case to look for an easier world | It decided nothing, and one proof rose from 166,000 to 338,000 steps |
| A short first search for every conflict | A local refusal on 15 switches wasted 10,000 steps and left the first tier. Only checks with long searches do it now |
| Dead ends as part of a feature | A feature then depended on its frame, and the kernel accepted a forged proof. A second reader found it |
| A frontier of isolators only | It missed a close behind a line of a large switchyard: a wrong permit, also found by that reader |

We had guessed that the undecided requests were real conflicts that the search could not route. With a limit of 60 million steps, every one that ended was a proof: the
exposures were too wide. The latitude for ISSUED permits is not used. Its cases became cheap without it, and a verifier could not tell whose proof a change has broken.

## Auto-reclose, wind farms and the remaining long searches

The slow decisions of large reclosing were not the kernel's: see [withdrawn circuits](withdrawn-circuits.md#large-regions). New traces with auto-reclosing breakers and
[grid-following sources](grid-following.md) then showed the cases below. We found each by printing the steps of every claim, region and case of the longest request.

| Cause | Change | Steps before | After |
| --- | --- | --- | --- |
| With 2,800 breakers that may reclose, each close searched two grid-wide regions for `RecloseCheck`, and one request twelve | It checks the disconnectors that may carry a current. Trip groups list the dispatched disconnectors. A large region serves for narrower ones. Measured together | mean 4,295 | 2,975 |
| A route's search from its targets ignored the barrier, so point splits enumerated the routes | It has the same filter | 422,324, undecided | 17,338 |
| A side that lacks a source with every unknown point closed was searched in all worlds | It is searched with them closed | 126,150 and 130,292 | under 36,000 |
| `UNPROVEN_ISLAND` enumerated the recent closings of a whole silent area | They are listed from the sources | 20 of 11,016 undecided; mean 5,474 | 0; 1,700 |
| Its conflict needed a path across the commanded switch | It is stated with that switch open | 916,802 | 72,899 |
| A barrier in a larger frame, or behind a switch that the frame closes, bounded no route | A split on the connection, or on the route's entry | 290,152; 453,752; 486,837, undecided | under 55,000; 70,000; 99,000 |
| 1,800 permits without a support were excluded one by one | Above 128, one region excludes them | 285,013 | 88,080 |
| A refusal flooded an island again for each permit in it, to list its loads | Later worlds use the contraction, and the prover keeps the loads of a vertex | 13,265,844 | 362,133 |
| Each permit of a dead area searched that area for recent closings | One search for each closing, shared by a check | 1,437 for each permit | 365 |
| A route that needed 17,000 steps failed in 20 partial cases | Their limit doubles after a failure | 428,536 | under 92,000 |
| The French grid has thousands of recent closings after a mass silence | The nearest 64 are tried for a violating world | 12 of 7,640 undecided | 0 |

`PermitIndex` now files at most 96 devices in one check, and lists the others as unproven. A mass silence cost each context about 100 ms at once before; we did not time it again.

| What failed, or gained little | Result |
| --- | --- |
| A split on the path to only the forbidden features | No change to the request that prompted it |
| Filtering the recent closings by each claim's own coarse region (cfd39514 has it with a limit) | It helped in small silent areas, but cost 4,000 steps a claim in a large one |
| Regions for many unproven permits in every group (2cffd36e) | With all stations silent, ten regions of 12,000 steps removed none. It now stops after one such region |
| Checking a repeated cut once | At most 0.4% of the mean, for ten trusted lines. Removed |
| Guiding a long route by the coarse graph | It decided two requests, but left them at 420,000 steps. The doubled limit did the rest |
| The loads of a vertex cached in the kernel | The same gain as in the prover, for 35 trusted lines |

A second reader found one omission: the list of recent closings lacked a silent breaker that may reclose on a permit's retained readings.

**Time.** CPU time in ms of three alternating runs on an otherwise idle machine with 32 cores, ten replays at once, each request's median of three passes. "Before" is 179a7f07, which
has the fix of the circuit search. The traces marked new have seeds 901 to 906, which we did not tune to. No request is undecided, and each trace that both versions finished has the same number of permits in both.

| Trace | Mean before | Mean | Maximum before | Maximum |
| --- | --- | --- | --- | --- |
| Restoration | 0.24-0.27 | 0.22-0.29 | 10-14 | 10-16 |
| Restoration with storm equipment, new | 0.25-0.32 | 0.25-0.31 | 33-35 | 29-33 |
| Blackout | 0.9-1.1 | 1.0-1.1 | 19-23 | 20-21 |
| Reclosing, new | 0.62-0.70 | 0.58-0.83 | 80-116 | 77-151 |
| Auto-reclose, new | 2.5-3.1 | 1.3-1.6 | 337-397 | 45-53 |
| Half silent, new | 0.47-0.55 | 0.41-0.53 | 30-43 | 28-37 |
| Mass silence | 0.51-0.57 | 0.40-0.62 | 58-86 | 46-68 |
| Mass silence with storm equipment, new | no result in 65 s | 0.67-0.96 | | 73-100 |
| Hot stations | 0.36-0.44 | 0.37-0.47 | 36-42 | 33-45 |
| Blackout with storm equipment, new | no result in 65 s | no result in 65 s | | |

**The limit of 25 ms and the mean of 0.2 ms are still missed.** What stands in the way:

- The restoration's profile is flat: no method has over 4%. Conflicts take 48% (local regions and their lemmas 17, the index 9), the command's own rules 28%, and texts and notes 11%.
- A step on the coarse graph takes 0.5 to 1 us, against about 0.2 for an average step, because each vertex reads about ten arrays that are indexed by node. A silent area takes 4,000 such steps, and a conflict there several searches.
- A proof on the contracted graph has no support. So a permit around a dead area or in a silent one is proven again for each command in that area.

## Next steps

[A later page](cluster-checks.md) has the wind farms, the real cluster's traffic, and what remains after those.

- **Supports for contracted proofs.** In the new reclosing trace, three openings take about 500,000 steps. One of them proves `DISCONNECTOR_IN_TRAVEL` again for 61 permits. A blackout with wind farms has a mean of about 10,000
  steps for the same reason, and because a farm makes the dead area possibly live.
- **`StormBenchmark --trips BLACKOUT --permits 1000 --silent-percent 20`** still leaves 7 of 2,673 unproven, and voids 87 permits without a proof. Its openings use up their limit on many
  conflicts, some of 60,000 to 177,000 steps under `DISCONNECTOR_IN_TRAVEL` or `ENERGIZE_EARTHED`. The generated traces of auto-reclose have no such request.
- **Compact records** that store the target vertex, kind and switch of each exit would spare most cache misses of long searches.
- **The first long search after a mass silence** contracts 2,100 stations in each context, which takes about 40 ms.
- **Held loads** are tried one instance at a time. Two requests of `mostly-silent-crowded` take 218,000 steps for that.
- A portable earth lists the obligations of all permits: about 5 ms with 4,200.
