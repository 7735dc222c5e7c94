# Supply plans

After a blackout with 17 silent stations, reclosing the tripped breakers restored 7 of 1,717 loads: each dead area reached an
earthing switch that might be closed.

## Design

The planner proposes and the checker decides. One Dijkstra search from the energized network gives a route to every load, around
the nodes that must stay dead. Before each close, the area behind it is separated from those nodes. A refusal excludes a switch
or node from the next search. Asking the checker for each hazard was rejected untried: a refusal names one path, and is the
most expensive kind of check.

The reference is a flood fill that knows no rule and no order of switching, so it is an upper bound. Plans run through the state
machine and the simulator's physics with 40 commands under way, in a random interleaving (`planning.SupplyPlanBenchmark`).

## What each change gained

Loads missed, of 875, 926, 822 and 1,196 on seeds 1 to 4 at 420 stations. Each row adds to the previous one.

| Change | First plan | After a second plan |
| --- | --- | --- |
| Routes and sectionalizing | a step was refused when run | |
| Sensors behind an unknown switch count as unknown once voltage may pass it | 20, 24, 49, 35 | 0, 24, 0, refused |
| Close the coupler around an unknown switch, or open its bay, while it is dead | 0, 21, 21, 4 | 0, 21, 0, 0 |
| Open disconnectors toward a possible earth if a selector needs isolation | 0, 0, 21, 4 | 0, 0, 0, 0 |

The first row was a wrong guess: the study kept such a sensor dead, the field made it live, and the rules then saw a second island.
Nearly all difficulty came from the 0.6% of single unknown contacts, and none from the silent stations.

Over seeds 1 to 20, two plans missed 50 of 20,225 loads. Seeds 6, 13 and 18 stayed at 98.0 to 98.7%, each through one station. In
seed 13 the rules refuse the only route; in seed 6 a circuit would have to change busbar before anything is energized.

## Outstanding permits

In the restoration benchmark, with about 220 permits on an overloaded machine, a plan took 13 s. Conflicts with permits that end
within a minute also cost it routes. The study now drops the permits and counts their devices as unknown. In process with 220
permits on a shared machine, the second plan went from 1,553 to 458 ms, and from 622 to 683 restored loads.

## Dependencies between orders

A step first waited only for earlier steps on the nodes that it energizes. Random interleavings found three more kinds, each as
a refusal and never as an accident:

- A plain close near two islands needs the steps that joined them. Closing with `synchronize` wherever a relay exists avoids most.
- An area that is live only through an unknown disconnector must get its first load in the planned order.
- The isolation rules look through open breakers, so a selector depends on disconnectors as far as the next energized node.

## Releases

One concept covers trips and deliberate openings: any open switch needs a release. Telling a sectionalizing opening from an
emergency one by the voltage at that time would need a coloring while an entry is applied. The price is that the switches around
a silent station must be released by name when it returns. `release --all` covers only trips, so it never undoes an operator's work.

## On the proof kernel

Release 2.0.0 met undecided conflicts, so its benchmark repeated those steps and judged all seeds together (99.75%, worst seed 98.0%).
With the faster evaluator, any refusal ends the run again, and each seed is judged alone. Each row adds to the previous one.

| Change | Seed 6 | Seed 13 | Seed 18 | French storm |
| --- | --- | --- | --- | --- |
| Strict benchmark | 97.96% | 98.31% | 98.74% | |
| Open the breaker of an isolator that is refused under load | 97.96% | 98.31% | 100% | |
| Close a selector with an uncertain voltage behind it after its busbar is live | 100% | 98.31% | 100% | 78.2% |
| Reference: no idle plants, no equipment out of service | 100% | 98.31% | 100% | 97.9% |
| Reference: no opening of a disconnector under voltage | 100% | 99.89% | 100% | 97.9% |
| A load whose uncertain supply the plan cuts counts as missed | 100% | 99.89% | 100% | 97.7% |

The last three rows change the measure and not the planner. The reference counted 490 French loads that are dead in the normal state, or
that only a stopped generator or a disconnector out of service could supply; no generated grid has such loads. In seed 13, 14 loads lie
behind a ring corner whose breaker is tagged closed, so their line disconnector would switch a transformer that the silent end may
energize. The rules refuse that, and no override applies. Those 14 are the only change to the 20,225 loads of the 20 seeds.

Still open:

- The 40 French loads that stay dead are in 30 groups of at most three. Many lie beside a generator breaker with an unknown position.
- A circuit whose breaker is tagged closed must change busbar before that busbar is energized. The planner does not look ahead.

## New storms

The planner was tuned on seeds 1 to 20, so seeds 21 to 60 were run as new data, on a shared 32-core machine.

In seed 24 a step was refused: two orders opened breakers of one held area behind silent stations, and the hold protects the first
permit against the second opening. `HoldDependencies` orders an opening between a hold and a possible earth with the other openings of
its dead region. No step of the 60 seeds is now refused. The order count and longest chain are unchanged on the 13 storms compared.

Seeds 36 (92.3%) and 54 (96.9%) miss the target, and the French storm now restores 97.4%. In seed 36, 71 loads lie behind one station
with two bad-quality disconnectors and a tagged breaker. Two guesses failed:

| Attempt | Missed in seeds 36 and 54 |
| --- | --- |
| None | 71, 22 |
| Release the disconnector that the first plan opened | 71, not run |
| Leave a refusal for an invalidated sensor to the next plan, instead of isolating the area | 71, 22 |

The reference knows no rule, so it is not established that any permitted sequence reaches these loads.

## On a cluster

`scripts/bench-plans USER_COUNT --duration 40` at c8d9dc65, once each, at a load average of 27 to 30:

| Users who plan without a pause | Plans | Commands: p99, max | Undecided refusals of commands |
| --- | --- | --- | --- |
| 0 | | 23 ms, 90 ms | 1 of 3,705 |
| 1 | 174: median 0.33 s, max 0.99 s | 38 ms, 231 ms | 7 of 3,921 |

No command missed 250 ms. One pair of runs on a busy machine cannot tell whether the plans lengthened the tail.

## Unknown switches, ties and commands in doubt

A trace of every check showed that the loads of seeds 36 and 54 were reachable. Each row adds to the previous one; cells are missed loads.

| Change | Seed 36 | 54 | 82 | 86 | 105 | Seeds 1 to 180: first plan, second |
| --- | --- | --- | --- | --- | --- | --- |
| None | 71 | 22 | | | | |
| No bypass around an unknown switch that is unloaded already. It had closed a whole ring, which sectionalizing then cut | 0 | | | | | |
| Close the dead disconnectors of a route as far as the next *open* breaker, not the next breaker | 0 | 1 | 13 | 37 | 13 | 810, 117 |
| Isolate an unknown breaker between two routes. Each new plan had again counted the busbar behind it as possibly live | 0 | 1 | 0 | 1 | 1 | 208, 49 |

Seeds 181 to 300 were then run as new data: 48 of 117,635 loads were missed, and one seed misses the target. In seed 227 (97.85%) the
plan isolates a tapped line that the reference uses for 18 loads. The last section fixes that.

**French storms.** Most missed loads have a second line disconnector, normally open, as their only standby supply. The planner took
each normally open disconnector for the isolation of equipment out of service. It is now a tie if both sides are normally supplied.
Seeds 1 to 300 of the generated grid are unchanged.

| Restored, % | Seed 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| With an overlay that keeps all switches and adds earths, sensors and synchronizers: before | 97.8 | 98.1 | 97.9 | | | |
| after | 99.5 | 99.8 | 99.4 | 99.4 | 99.4 | refused |
| Without an overlay: before | 97.4 | 96.7 | 96.9 | refused | | |
| after | 97.9 | 97.0 | 97.1 | refused | 98.3 | 97.7 |

Without an overlay, the model has no synchronizer and lacks 16,000 disconnectors. The reference then counts loads beside a generator
breaker with an unknown position, which no rule lets anyone energize, and loads in silent stations, which have no earthing switch to exclude them.
The last section fixes the two refusals.

Seed 2 also showed a load that went dark unannounced: it kept another possible path. The side effects now name each load behind an
opened switch that may have carried supply. Without sensors that is 1,048 French loads, and with them none in the generated storm.

**Commands in doubt.** After a restoration benchmark with 116 such commands, 40 clients ran the 332 orders of one plan on the cluster.
321 completed, and the loads without supply fell from 1,557 to 661. Three were refused by a permit that the study had dropped, and
each new plan would have repeated them. On that recorded state, on a busy machine:

| Study | Refused steps | Restored loads | Warm plan, s |
| --- | --- | --- | --- |
| Drops all permits | 3 | 919 promised | 0.4 |
| Keeps those in doubt | 0 | 900 | 1.3 to 1.6 |
| **The same, and tries no other sequence after a conflict** | 0 | 900 | 0.5 to 0.7 |

`scripts/bench-plans USER_COUNT --duration 60`, seeds 1 to 3, with all processes on one 8-core EPYC virtual machine. The first two rows
alternated; the last ran afterwards.

| Users who plan without a pause | Median plan, s | Slowest, s | Commands' p99, ms | Maximum, ms |
| --- | --- | --- | --- | --- |
| 0 | | | 9 / 11 / 11 | 76 / 204 / 42 |
| 1, keeping commands in doubt | 0.48 / 0.66 / 0.39 | 4.4 / 2.6 / 1.1 | 18 / 83 / 11 | 102 / 339 / 65 |
| **1, and no other sequence after a conflict** | 0.36 / 0.40 / 0.49 | 1.7 / 1.4 / 1.1 | 14 / 18 / 22 | 99 / 165 / 45 |

## Dependencies beyond silent stations

| Fault | Cause | Change |
| --- | --- | --- |
| French storm 4 without the overlay ended at a refusal | A disconnector's line was dead only after openings on the far side of a silent station | A disconnector with a certainly dead side waits for the openings that bound that side |
| French storm 6 with it did too | The isolator of a closed earth lay behind a disconnector in travel. The search had also stopped at an idle plant, which excuses no earth that reads closed | Without a certain path to an evidently live island, a close waits for the openings that bound its possible zone |
| Seed 227 missed 18 loads | The disconnector beside a hold could have voltage from a silent station, through a breaker on the held side | If the breakers of the usable side do not suffice, those of the blocked side open too |

Passing unknown disconnectors alone did not fix the second. The first version added the larger regions to the step's footprint, which
also orders steps that only read them:

| Steps in the longest chain of orders | Mean of seeds 301 to 340 | French storms 1 to 3, with the overlay |
| --- | --- | --- |
| Before | 92.7 | 68, 80, 84 |
| Larger footprints | 107.0 | 171, 103, 112 |
| **Wait only for the bounding openings** | 92.7 | 68, 80, 84 |

No step of these storms is refused. Seeds above 300 and French storms above 6 were new data.

| Grid | Storms | Restored, % | Storms below 99% |
| --- | --- | --- | --- |
| 420 stations | 1 to 300 | 99.97 | none; the worst has 99.37 |
| 420 stations | 301 to 400 | 99.95 | 331 (98.34) and 336 (98.57), as before this change |
| 4,200 stations | 1 to 3 | 99.97 | none |
| French, with the overlay | 1 to 24 | 99.35 | 6 (97.94), 8 (98.66) and 20 (98.95) |
| French, without it | 1 to 24 | 97.71 | all; the worst has 96.67 |

In seeds 331 and 336, `DISCONNECTOR_IN_TRAVEL` refuses the routes to the missed loads. In 331, one switchyard has five unknown disconnectors,
and the planner does not try to part its busbars at the known selectors. It is not established that a permitted sequence reaches those loads.

## Deferred checks

**Problem.** A whole-grid plan took 3 to 4 s at 4,200 stations, and should take under 1 s. The checks of its 16,000 steps were 60% of that, so no tuning of the planner alone could reach it.

We counted the checks of one storm by their situation. None of the 12,129 breaker closes onto a separated area without an unknown switch was refused, and none of the 1,449 plain ones within an island.
The planner now takes such *routine* closes as permitted and goes on. Two mirrors of its study repeat its changes on other threads, and run those checks in the same state. If one fails, the plan starts again without deferral.
So each step is still checked, and the plan is the same. Skipping those checks was rejected untried: it would be a second copy of the rules. Deferral is off with ratings or a command in doubt, where any close can be refused.

`SupplyPlanTimings 4200 7` on 12 cores of a busy 2.8 GHz Xeon, in two alternating runs. Cells give the last three plans of each run; the old and the serial one ran at the same time.

| Version | Time, s | Own gain |
| --- | --- | --- |
| 4df17610, as thread CPU time | 3.4 to 4.4 | |
| A queue for free edges and paged hops in `RouteSearch`; bit sets for normal positions and releases; but also the new risks | 3.1 to 4.2 | Within the noise. The planner's own share of the profile fell from 41% to 34%, and the risks added 5% |
| Deferred checks, and the orders are split on another thread | 1.3 to 1.4 | A factor of 2.5, for two more threads |

The first plan of a new process takes 6 s instead of 9. **The target is still missed.** Of the planner's thread, 32% are the checks that can fail, 16% route searches, 12% the set-up and 11% the risks.
The next steps are to search for the risks on another thread, and to skip the kernel's search for conflicts while no permit is outstanding, which is a quarter of a check.
