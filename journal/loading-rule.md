# The loading rule

## Problem

On Svedala, the service permitted openings that an AC load flow shows to overload a line, or to leave no solution. A full load flow for each command is too slow, the model is node-breaker,
its topology changes hundreds of times a second at 4,200 stations, and followers must reach the same verdict. [Loading](../docs/loading.md) says what the rule does.

## The solver

| Question | Choice | Rejected |
| --- | --- | --- |
| Extent | The whole grid, with one factorization that all threads share | A region around the command, factorized for each check. Not built: its error falls only with the square of the radius, and a bound on it is useless for small reactances |
| Switching | Each split or merge of a bus borders the matrix by one row. The state's drift, the command and the permits use the same mechanism | Switches as strong edges: over 300,000 unknowns instead of 9,500 |
| Islands | A weak shunt at each source, which is a distributed slack, and a far weaker one elsewhere | Labels and a slack bus for each island, which each case would have to recompute |
| Library | EJML's sparse LU. It has no fill-reducing ordering, so a minimum-degree order of the switchyards is computed once for each model: 68,000 entries in L for 17,500 edges | Cholesky, which fails on negative reactances |
| Following the state | One shared snapshot, compared with a thread's version page by page | An index in each context, which every context would have to keep current |
| Measurements | Only the change is computed | |

The relative shunt of dead terminals is 1e-11. At 1e-9, 82 of 200 random grids missed the dense oracle by over 0.2 MW; at 1e-11, 3 failed, and two factorizations of one state differed by up to 0.003 MW.
The tolerance between replicas was therefore raised from 0.005 to 0.05% of a rating.

## Cost

`scripts/benchmark io.interlock.benchmarks.check.LoadingTimings STATIONS PERMITS SILENT` is harsher than any workload: every command moves a breaker. These are mean CPU times on a saturated machine, in ms; two runs of one build differed by a factor of two.

| Step | 420, 8, 0 | 4,200, 100, 0 | 420, 30, 100 |
| --- | --- | --- | --- |
| First version: a dense update for each border, angles fitted over the whole grid, surroundings of 256 yards | 2.8 | 14.3 | |
| One solution for each case, a flat scan, angles along a measured path, smaller surroundings. Not timed singly | 0.8 to 1.6 | 3.6 | 1.8 |
| No estimate of the whole grid for a stale edge | | | 1.0 |

The first version collapsed a full-size fault check on 12 cores: with most stations stale, each opening solved about 20 cases over 64 permits. An opening with unknown data of its own now needs no solution,
and a check solves at most eight combinations of 32 permits. It adds no steps to the work meter, because a repeated check would only add work.

In a cluster, the rule raised the median p99 of the standard restoration from 15 to 18 ms ([all runs](../docs/loading.md#accuracy-and-speed)); each run has about 900 requests, and the ranges overlap.
Six large runs with `--loading`, three of them with the rule off, were all cut off by a timeout of 110 s that we had set too short or that they exceeded for an unknown reason.
What stands in the way: in the profile, about half of the time is in the cases for permits and lag, each of which repeats its supply searches and solves the whole grid.

One later large restoration on an idle machine (267c0496, seed 8841) **collapsed:** 8,618 of 15,069 requests failed, and the collector paused the leader for 27% of the time. We recorded only a starved run at a quarter of that command rate.
There, new factorizations were 55% of the rule's samples: 41% in the background refresh, and 14% in requests whose version was too far from the one shared snapshot. Cases for permits were 21%.
Each factorization and each cached border allocates arrays of the grid's size, and a large replica promotes every survivor, which is our unconfirmed suspect for the pauses. We first guessed that several threads refresh at once, but only one does.
The refresh also runs if the rule is DO_NOT_CHECK. A fix needs solutions that cost only what a command touches, such as a reduced network for each area.

## Against an AC load flow

`AcLoadFlowTest` in `testing/load-flow-check` opens each closed load-breaking switch, and solves with PowSyBl Open Load Flow 3.0.2. Its loading is the current. *Over 110%* counts branches that were within their rating,
and *under 90%* the branches that gain over 1% of it, since some grids start overloaded.

- **Active power cannot see every overload.** The first run missed 3 openings on Svedala and 6 on Espheim; one transformer carried 9 MW and 188 Mvar. The notes on high loading and reactive losses were **tuned on these two grids.**
  Of their 10 overloads that get only a note, 2 name the branch that overloads. For 2 others the note is a coincidence: it concerns an existing overload elsewhere.
- A threshold of 0.5% for adding to an overload refused 4.5% of Espheim's harmless openings, and 2.0% of PEGASE's. It is now 1%.
- The reported 121% of line AL8 after opening `AT131_AL7-S` did not appear, with either copy of the model. We get 92% in active power and less in current, and a note on the angle of 44 degrees.

## Unknown and lagging data

| Finding | Change |
| --- | --- |
| A permit ends with the new position, up to 0.7 s before the flows follow. In between, the second of two openings saw only "inconsistent data", and passed | Movements of the last 3 s are applied to the measurements that lack them |
| A permit behind the commanded switch looked like a dead end | The local test takes the commanded switch as closed |
| With one silent station, 14 of 536 overloading closes passed, and 386 of 4,990 safe ones were refused | A second case with the unknown switches open: 3 and 392. Adding all rerouted power to every path instead gave 2 and 485 |
| A second reader's fuzzing found flows invented beside silent stations, stations with different lags, a line into a silent dead area, and a command that undoes a permit's relief | The uncorrected flows count too; the ends of a line are reconciled; the area is cut from its unknown supply; overloaded edges nearby are always judged |
| Our first reconciliation treated a surplus at a bus as generation, and so cancelled the load that lagged | Only a deficit is drawn from the sources |

After those changes, that fuzzer's first 150 seeds miss nothing in five modes, and 3 of 6,129 movements with four to seven permits. Fresh seeds found further misses beside a silent station. Two of the three that we replayed are fixed;
the third needs a permit together with an open unknown switch on the path. [Known issues](../docs/known-issues.md) lists what remains.
