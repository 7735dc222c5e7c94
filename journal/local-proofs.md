# Local proofs

Version 2.0.0 refused up to 4.6% of a restoration's requests as undecided, and single checks took millions of steps.

## The gate

`scripts/replay` replays recorded cluster runs and counts steps. `WorkGateTest` fails if the mean, the maximum or the undecided
count rises, or if fewer commands are permitted. It counts no time, which varied severalfold on the shared machine. "French-like"
is a generated grid without earthing switches and sensors. `TraceRecorder` converts a replica's history into a trace.

## First round

Mean steps of a request; undecided requests. Each row includes those above it.

| Up to | Routine | Restoration | Half silent | Crowded | Tenfold | French-like |
| --- | --- | --- | --- | --- | --- | --- |
| Requests | 4,404 | 5,220 | 4,186 | 4,011 | 2,678 | 3,217 |
| The gate, 9fb01ede | 3,788; 7 | 19,867; 45 | 32,011; 62 | 49,852; 123 | 71,529; 123 | 29,157; 52 |
| Conflict table and obligation index, f5eca2ae | 2,893; 0 | 9,793; 15 | 12,292; 27 | 17,040; 73 | 44,535; 64 | 13,125; 17 |
| Two ways to load a disconnector, 825cd830 | 2,914; 0 | 6,546; 4 | 10,411; 18 | 14,951; 44 | 30,704; 50 | 13,172; 15 |
| Shared searches, local proofs first, splits on collisions, 5ed617c9 | 1,001; 0 | 3,743; 3 | 6,240; 4 | 8,065; 13 | 9,359; 6 | 6,968; 1 |
| Table of regions, searches from the earths, 8e4f15b5 | 762; 0 | 3,149; 1 | 4,263; 2 | 5,671; 13 | 4,137; 0 | 6,965; 1 |
| A: resumable cuts, short searches after a locked refusal | 734; 0 | 2,273; 1 | 2,950; 1 | 4,276; 13 | 2,619; 0 | 4,555; 0 |
| B: minimal refutations, guided barriers | 729; 0 | 2,103; 1 | 2,582; 1 | 3,943; 12 | 2,262; 0 | 3,081; 0 |
| Proof reuse at dispatch, narrower exposures, a4b55284 | 614; 0 | 1,820; 1 | 2,059; 1 | 3,862; 12 | 2,087; 0 | 2,905; 0 |

Steps overstate the gain in time: a resumable search counts four nodes as one step, and the kernel's traversal one.

A has a price. After a locked violation, each further rule gets a [short search](two-tiers.md), and a finding that stays undecided
is omitted. No outcome depends on it.

The parts of B, as the rise in mean steps with one removed:

| Removed | Restoration | Half silent | Crowded | French-like |
| --- | --- | --- | --- | --- |
| A component is searched toward a source, if a source blocks it | 3.6% | 3.0% | 5.6% | 15% |
| A local proof tries all required paths, not only undecided ones | 0.7% | 1.0% | 1.1% | 13% |
| The evaluation of a world uses shortcuts | 1.7% | 5.4% | 0.4% | 7.3% |
| Unit disjunctions are split before a world is built | -0.2% | 0.5% | 0.7% | 1.6% |

## Second round: the tail

We attributed the steps of each request above 40,000, then the limit of the first tier, to its claims, and read the search of the costliest. Two traces joined the
gate: `bench --scenario blackout,degraded --seed 303`, and a restoration with 90% silence, 1,000 permits and 5,000 holds (seed 911).

Mean steps; undecided requests. Each row adds one change to the row above, so its own gain is the difference.

| Change | Routine | Restoration | Crowded | 90% silent | Blackout | French-like |
| --- | --- | --- | --- | --- | --- | --- |
| a4b55284 | 614; 0 | 1,820; 1 | 3,862; 12 | 9,645; 36 | 3,984; 2 | 2,905; 0 |
| 1. Held loads: a universal quantifier, nearest instance first | | 1,740; 0 | 2,973; 8 | 6,995; 19 | 3,984; 2 | |
| 2. Its farthest instance first | 614; 0 | 1,740; 0 | 2,481; 0 | 4,825; 2 | 3,984; 2 | 2,721; 0 |
| 3. A limit on the check of a cached proof | 465; 0 | 1,700; 0 | 2,469; 0 | 4,787; 2 | 3,953; 2 | 2,615; 0 |
| 4. A load alone exposes no traveling disconnector on a side that has one | 465; 0 | 1,704; 0 | 2,469; 0 | 4,788; 2 | 3,378; 0 | 2,603; 0 |
| 5. A close between certainly connected terminals loads no disconnector | 450; 0 | 1,580; 0 | 2,247; 0 | 4,414; 2 | 1,726; 0 | 2,025; 0 |
| 6. The lemma of a region speaks about one world | 450; 0 | 1,535; 0 | 2,141; 0 | 4,220; 2 | 1,727; 0 | 1,771; 0 |
| 7. The only held load needs a path; a domain is listed only within the budget | 449; 0 | 1,534; 0 | 2,128; 0 | 3,772; 2 | 1,801; 0 | 1,766; 0 |
| 8. A support has one path of a blocked component | 450; 0 | 1,478; 0 | 2,123; 0 | 3,767; 2 | 1,799; 0 | 1,696; 0 |
| 9. A permit gets a longer search for a support | | 1,462; 0 | 2,125; 0 | | 1,799; 0 | 1,688; 0 |
| 10. Exposures share their searches | 449; 0 | 1,347; 0 | 2,047; 0 | 3,703; 2 | 1,799; 0 | 1,583; 0 |
| 11. One cut around a dead grid refutes a load interruption | 451; 0 | 1,349; 0 | 2,050; 0 | 3,706; 2 | 1,488; 0 | 1,585; 0 |

Row 5 was measured together with the list of loadable disconnectors below, which by then gained nothing. After row 5, row 4 gains
under 1%. Row 7 also made the limit of row 3 cover the whole check instead of each cut, which costs the blackout 4%.

A crowded restoration that we did not tune on (seed 912, 4,408 requests) went from 7,054 steps and 29 undecided requests to 2,158
and none. Its worst request went from 2,559,838 to 237,778 steps.

- **Held loads (1, 2).** `HoldRule` asked whether some held load is the zone's only one. A silent area has hundreds, and each was
  refuted alone. The rule now says that all held loads of the zone are inseparable. A proof instantiates that for the loads that a
  candidate world reaches: a case either avoids that load or allows no other. With the nearest load first, the search excluded
  feeder after feeder that only served the literal "reaches a held load". The farthest lies on a path that the case needs.
- **Cached proofs (3).** An outdated cut is open to the whole grid. The worst routine request fell from 78,810 to 20,553 steps.
- **Parallel closes (5).** The rule had this term only inside the quantifier. In a blackout, transferring a bay to the other busbar
  enumerated 170 traveling disconnectors. The permit then had no support either, and was proven again for each command.
- **Supports (8, 9).** A support held every closed switch that the search of a blocked component had passed. That of a long loop was
  too large to watch, so each opening in a silent station proved all such permits of the grid again. In 80 s of a tenfold restoration
  with 3,500 permits (38,128 requests, not in the gate), the mean went from 2,804 to 2,517 steps with row 8, 2,258 with row 9 and
  2,095 with row 10. Requests above 40,000 steps went from 406 to 295, 211 and 210. One is undecided.

### In time

a4b55284 against daeb5eea, alternately, on 8-core virtual machines whose speed varied twofold. Cells list all three runs.
`scripts/replay --passes 7`, thread CPU time:

| Trace | Mean before, us | Mean after | Maximum before, ms | Maximum after |
| --- | --- | --- | --- | --- |
| Routine | 198, 196, 125 | 161, 141, 165 | 25, 24, 17 | 9, 8, 10 |
| Restoration | 441, 395, 476 | 531, 540, 532 | 110, 100, 120 | 33, 37, 37 |
| The same, in a process of its own | 719, 680, 332 | 455, 274, 296 | 200, 187, 84 | 30, 18, 19 |
| Crowded | 2,277, 1,706, 2,420 | 817, 874, 884 | 756, 556, 807 | 63, 70, 76 |
| Blackout | 1,752, 1,716, 1,650 | 828, 818, 803 | 307, 301, 241 | 20, 21, 20 |
| French-like | 1,091, 1,056, 1,080 | 521, 485, 586 | 172, 172, 147 | 42, 34, 54 |

The two restoration rows disagree, and we did not find why. These runs show no gain for the median routine request.

`bench --https --warm-up 15 --duration 20`, seeds 921 to 923, with all processes on one such machine. The later version also has
changes to the second tier and to the JVM's options, so the evaluator is not the only cause.

| Load | Version | p99, ms | An empty entry's p99 | Maximum, ms | Undecided, % |
| --- | --- | --- | --- | --- | --- |
| `--scenario blackout,degraded` | before | 102, 41, 38 | 67, 31, 28 | 287, 245, 238 | 0.46, 0.23, 0.18 |
| | after | 22, 23, 26 | 12, 14, 13 | 47, 46, 54 | 0, 0, 0 |
| Restoration, `--silent 50 --permits 1000 --holds 5000` | before | 105, 527, 66 | 69, 804, 57 | 299, 993, 268 | 0.65, 0.85, 0.76 |
| | after | 30, 55, 14 | 20, 31, 7 | 175, 219, 27 | 0, 0, 0 |

### What failed

| Attempt | Result |
| --- | --- |
| Summaries of the existential quantifier's literals, from which `Gain` derives one condition (on an earlier base) | Crowded: 12 to 8 undecided. Row 1 contains the idea, and needs no summaries in the rule |
| A barrier for paths that run into other held loads | 14 of 15 undecided requests remained |
| List the traveling disconnectors that can be loaded at all, once for a request | Blackout 3,378 to 2,910 before row 5, and nothing after it. It was trusted code |
| Offer a proof again for the same claim on other readings | Blackout 1,726 to 1,810, and the others within 1% |
| Newly expanded operands start with short searches | At most 3% |
| Split a disjunction instead of evaluating it in a world with a long search | Tenfold 1,949 to 2,043; the others gain at most 2% |
| The lemma of row 6 only after the long search of a region | 1 to 2% worse than before it |
| Regions of 256 or 4,096 steps | Restoration: 3 undecided with 256. The long tenfold trace: 2,095 to 2,458 with 4,096 |

We looked for trusted code to delete. Without the grid-wide enumeration, the 90% trace has 4 undecided requests and the French-like
mean rises by 27%. Without renewals, means rise by 3 to 20%. Without the order toward sources, they rise by up to 11%. All three stay.

### Two faults that a second reader found

- **A missed conflict.** The lemma for a large side asked that it have no possible path to a source, but counted the exposed permit's
  own device as such a path. No random network was large enough to need a lemma, so no test saw it. The clause is gone, and the limit
  before a lemma now shrinks with the network. `IslandExposureTest` has the case.
- **A verdict that depended on a cache.** A watched obligation could report a gain that the table does not count, and that the regions
  omit. Such a conflict now also needs an exposure. Which of several violating worlds a reason describes can still depend on cached
  proofs, in about 1 of 1,000 random networks (`-Drules.firstSeed=71001524`). Followers compare codes, and not those details.

A run on 12,000 new networks also found an undecided `BYPASS_REMOVAL` (seed 88004349). The prover took a closed device with a permit
to close as open, and then chose the same useless values of the unknown readings four times. It now keeps such a device closed.

### One command in a station that falls silent

For 120 random permitted commands on a new grid with 500 holds, we dispatched the command, silenced its station, and checked every
switch of the adjacent stations and an eighth of those up to four stations away. Of 105,651 checks, none was undecided, 3 were
refused for the conflict alone, and the largest took 9,508 steps. `SupplyPlanBenchmark 420 1 20` had no refused step.

### Blocked openings

No change above unblocked an opening, because each conflict has a violating world. With 90% silence, 514 of 2,072 openings have one,
and four permits cause 476. All four are dispatched openings: with an unknown earthing switch closed, the two openings together could
separate it from a held section. Alone, each opening is allowed to do that, with a warning. The table of conflicts requires the
refusal for the operating window, so only a change of the specification removes it: to protect a dispatched opening by a hold only
if the violation holds for every value of the readings that are unknown on its retained ones.

## Roofline and next bottlenecks

The floor of this proof format is the kernel's check, which is a quarter to a third of the steps of a typical proof. A routine
request has a flat profile: searching 28%, the permit index 17%, checking 14%, the permit's basis 9%, candidates 7%, affected
sections 7%. So one thread cannot reach 20,000 decisions a second by tuning; [kernels on several threads](two-tiers.md) could.

- **Holds in a giant silent area.** Each of up to 30 dispatched disconnectors is refuted alone, with 10,000 to 50,000 steps for
  routing worlds and 500 for the check, although the cause lies beside the command. Both undecided requests of the 90% trace were such,
  until [zones ended at held loads](conflicts.md#regions-first-and-routed-hold-conflicts).
- **Two large islands** are separate only by a cut around the smaller one, 11,000 to 18,000 steps at tenfold, again for each rule
  and explanation. So is a dead grid without a live sensor. Both need component labels that the kernel maintains.
- **An opening in a silent station** has no bounded region for `UNSYNCHRONIZED_PARALLEL`, so all such permits without a support are
  asked. An arbitrary anchor node, which only one side can reach, would bound it for about as many steps as the questions take on average.
- **Point splits** do not backjump, and can enumerate the bays of a silent double busbar: the one undecided request at tenfold.
- **Summaries of a switchyard or silent station** were not built. No hard request that we read would have become easy with one.
