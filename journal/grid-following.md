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
- **Physical histories:** 3,000 with inverters that run on and sustain islands had no accident, except out-of-phase closes behind a sensor that is stuck at dead.
  Planted defects that ignore the rule, or the recent movements, cause accidents.
