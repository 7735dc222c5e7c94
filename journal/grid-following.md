# Grid-following sources

**Problem.** Every source counted as live. After a blackout, a wind or solar farm behind a closed breaker made its dark station look supplied, so no plan
restored it, and every close onto it was an `UNSYNCHRONIZED_PARALLEL`. The simulator shared the assumption, so no test saw it.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a world decide whether a source runs? | By polarity. An atom that asks for a running source takes it as running, and its negation takes it as stopped. The rules of a command stay exact against the oracle | A point for each source: each would be an uncertain point that the contraction cannot merge and the prover splits on. Two worlds, all or none running: unsound, since some violations need one of each |
| How is "an unobserved source" stated? | The recent closings divide a side into parts, so the formula quantifies over them, which are few | A quantifier over the sources, of which an island can have hundreds |
| Where is a recent movement stored? | In a key of its own beside the status, with a timer like that of an operating window | A bit of the status, whose 32 values are used |
| How does `ExposureTable` get more than 64 groups? | One table for closes and one for other commands, each with and without such sources. A model without them uses the same groups as before | Masks of two words, which slow every conflict check |
| What does a plan do? | It leaves a source connected if a sensor observes it, and otherwise opens its breaker first. The source stays disconnected | Waiting 3 s, which makes a step depend on the time of an earlier one |

An activation that adds the first such source has no record of the last 3 s, so it takes every open switch as just opened.

The kernel grew by 300 lines, and so did its limit. Two fifths are the rule itself. The rest is the features that it reads, the polarity, and the
rows for conflicts. It needs its own conflict condition, because a permitted movement is itself a recent one, which the general derivation does not know.

## What the oracle found

- Taking every uncertain switch as a recent opening was inexact in 59 of 2,000 networks. The formula now fixes the switch as open, and asks again.
- A read of a switch's exact status was dropped from a proof's support as a duplicate of the read of its position, which hid a conflict.
- The first conflict condition gave 133 needless refusals in 18,000 cases. About 70 remain, all beside a permit that already violates the rule.

## Evidence

- **Against the oracle:** 18,000 cases with such sources had no unsafe verdict. A violation was called POSSIBLE instead of CERTAIN in 15 of 3,600.
  `-Dseeds.followingFactor=N` multiplies these seeds in each property test.
- **Physical histories:** 22,000 with 146,060 concurrent dispatches, 2,000 of them with inverters that run on and sustain islands, had no accident, except out-of-phase closes behind a sensor that is stuck at dead.
  Planted defects that ignore the rule, or the recent movements, cause accidents.
- **A cluster:** One restoration run of 100 s on 100 stations with the simulator's inverters had 1,324 dispatches and no accident.
- **A second reader** compared 218,163 commands with the executable specification, and found no unsafe permit and 120 needless conflicts.
- **Against the executable specification** in Python: 3,120 cases with such sources had the oracle's codes, except for two openings onto a shunt, which that specification
  takes for a customer. The evaluator refused 6 of them needlessly.

## Cost

    scripts/benchmark io.interlock.benchmarks.trace.TraceGenerator CASE --seconds 10 [--storm-equipment | --model french.json] --output FILE.trace.gz

Seed 1, measured before the later work on [searches](contracted-searches.md). The generated grid has 4,200 stations. `--storm-equipment` also adds auto-reclose, which
[multiplies the steps of a blackout](reclosing.md#cost) by itself. The French models have both.

| Case | Grid | Requests | Refused only for `UNPROVEN_ISLAND`, or a conflict over it | Undecided | Steps, mean | p99 |
| --- | --- | --: | --: | --: | --: | --: |
| Restoration | generated | 6,888 | | 0 | 834 | 4,412 |
| | with storm equipment | 6,913 | 0 | 0 | 907 | 4,855 |
| | French, without sensors | 7,468 | 16 | 0 | 878 | 4,700 |
| | French, with the overlay below | 7,608 | 16 | 0 | 933 | 8,011 |
| Blackout | generated | 6,999 | | 0 | 3,902 | 26,732 |
| | with storm equipment | 6,941 | 0 | 0 | 17,188 | 88,617 |
| | French, without sensors | 7,426 | 377 | 0 | 6,837 | 55,561 |
| | French, with the overlay | 7,521 | 125 | 0 | 26,589 | 208,398 |
| Half silent | with storm equipment | 6,932 | not counted | 0 | 1,449 | 8,918 |
| Dead area | with storm equipment | 7,219 | not counted | 2 | 6,136 | 67,167 |
| Mass silence | with storm equipment | 6,877 | not counted | 2 | 2,420 | 31,501 |
| | French, with the overlay | 7,640 | not counted | 12 | 4,558 | 67,762 |

Only the last 12 undecided requests concern the new rule. In two blackouts, listing the loads of a refused opening took up to 13 million steps.
After that work, none of these traces has an undecided request, and the longest takes 362,138 steps. The means of the blackouts fell to 8,744, 4,879 and 16,718.
Seed 2 of the last three rows was new data, and had no undecided request either.

**A mistake.** The first traces gave the physics the node indices of `GridModel`, which sorts by station. So their sensors contradicted the topology on these grids.

## The French grid

The import marks 4,599 of its 5,670 sources. The overlay adds sensors at lines and busbars, earthing switches at lines, the fictitious disconnectors and synchro-checks at sources.
The blackouts leave the breakers of those sources closed. Each step is checked by the service and by the physics.

    scripts/benchmark -Dblackout=true io.interlock.benchmarks.planning.SupplyPlanBenchmark french.json 1 3

| Model | Event | Seeds | Restorable loads | Restored | Steps a plan | Overrides | Accidents |
| --- | --- | --: | --: | --: | --: | --: | --: |
| Without the overlay, so without sensors | blackout | 3 | 10,088 | 100% | 9,505 | 0 | 0 |
| With it | blackout | 3 | 10,088 | 100% | 9,609 | 0 | 0 |
| Without | and 5% of the lines earthed | 2 | 7,047 | 98.95% | 9,855 | 1 | 0 |
| With | the same | 2 | 7,573 | 99.74% | 10,798 | 2 | 0 |

Most loads missed in the last two rows have their standby supply behind a disconnector, as [before](supply-plans.md).
In seed 1 of the last row, the overview showed all 3,009 dark stations as dark. Without sensors, it shows those that such a source reaches as unknown.
A portable earth was refused at each of 300 stopped sources.

**A step that must wait.** In a full storm, a source's breaker could not be opened, so the plan disconnected its load instead. The next close was refused, because that opening
was recent. A study has no clock, so the manual and the refusal tell the operator to wait 3 s, and the benchmark does.

**Full French storms.** With silent stations, holds and bad readings, seed 1 restores 98.85% with one override, and seed 2 [ended at a refusal](bugs/plan-beside-unknown-source.md), whose reduced case is fixed.
