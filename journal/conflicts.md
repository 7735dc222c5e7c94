# Finding the permits that a command conflicts with

A command must not make an outstanding permit gain a violation. With 10,000 permits, it cannot recheck them all. The first two
sections are the design of 3.0.0, the later step first. The others are that of 1.0.0, which [proofs](proofs.md) replaced.

## Regions first, and routed hold conflicts

**Problem.** Conflicts were over half of the state thread in the [tenfold restoration](state-thread.md#tenfold-restoration). We recorded
15,813 requests of one, with 5,000 holds and up to 4,050 permits. The cluster was overloaded, so only 1,200 were dispatched. We had suspected the
index, but it was 8% of the conflicts' time. Searches for hold conflicts were 54%, lemmas 17%, and the searches of regions 7%. A few dispatched openings
in a silent area of 15,000 nodes conflict with nearly every opening there, and each violating world took 5,000 to 13,000 steps to find.

**Design.**

- A close, a bypass and a portable earth find their permits in the regions alone, and compare only those permits' supports with the readings.
  `PermitIndex` watches the rest, with one entry for each device. `ExposureTable` joins the two tables once.
- The exposures of a command share one certain path to a source, and a bounded far side settles most of them without a lemma.
- `HoldConflictSearch` takes a world in which the permit violates the hold, and routes the supply through the command as a flow of two
  paths. It evaluates that world, or splits on the cut vertex. It is untrusted.
- The kernel excludes a distant permit by one search between it and the command, on that permit's own readings. A station that fell
  silent after the permit's check is known on those.
- The zone of an isolated hold ends at a second held load.

Mean steps of a request; the maximum in thousands. Each row adds to the row above.

| Change | Routine | Crowded | 90% silent | Long tenfold |
| --- | --- | --- | --- | --- |
| 9087580a | 451; 20 | 2,050; 169 | 3,706; 539 | 1,622; 123 |
| An index for open devices only; shared sides; no lemma in a silent station | 425; 20 | 2,105; 169 | 3,936; 538 | 1,580 |
| The hold rule's formula as the zone's lemma; zones of 8,192 steps; shorter searches without a barrier | 425; 20 | 1,911; 119 | 3,328; 170 | 1,531 |
| Routed worlds and cut vertices | | 1,948; 67 | 2,044; 187 | 1,421 |
| The search on the permit's readings; other held loads as a barrier | 425; 20 | 1,626; 39 | 1,697; 167 | 1,297 |
| All regions of 512 steps; four permits are proven before the state rules; a permit's violation is tried as the conflict | 422; 13 | 1,586; 55 | 1,426; 159 | 1,218 |

Without the barrier of held loads, the 90% trace takes 7% more. Without the proofs before the state rules, the short tenfold trace takes 8% more, and its
worst request 17%. Reusing the world of a permit saves 1 to 5%. No verdict of a trace changed, except that both undecided requests are permitted.

Thread CPU time of `findConflicts` in us, and its allocation in kB. 9087580a and 41533eaf ran alternately on one core of a shared machine, with the replicas'
inlining limits; a request's time is its least of three passes. The later version also has a faster search: on c5e22c51, which has only that, single
runs gave means of 20, 104, 321, 1,123 and 308 for the first five rows.

| Trace | Mean before | Mean after | p99 before | p99 after | Allocation |
| --- | --- | --- | --- | --- | --- |
| Routine | 22, 30, 21 | 12, 13, 12 | 181, 236, 180 | 66, 70, 65 | 14 to 6 |
| Restoration | 134, 194, 142 | 66, 97, 64 | 1,277, 2,010, 1,331 | 719, 1,056, 683 | 66 to 19 |
| Crowded | 403, 530, 356 | 132, 186, 124 | 7,111, 10,342, 6,579 | 1,964, 2,640, 1,835 | 119 to 36 |
| 90% silent | 1,345, 1,614, 1,451 | 191, 299, 179 | 14,853, 19,311, 18,956 | 1,524, 2,296, 1,338 | 315 to 58 |
| Long tenfold | 340, 478, 325 | 93, 94, 89 | 5,083, 7,610, 4,872 | 1,089, 1,081, 1,064 | 97 to 25 |
| Blackout | 78, 113, 74 | 29, 45, 27 | 866, 1,170, 775 | 265, 398, 264 | 31 to 9 |
| Tenfold routine, 4,000 held permits | 12, 15, 13 | 12, 10, 11 | 83, 105, 87 | 58, 49, 54 | 9 to 6 |

When all 4,200 stations fall silent under 4,047 permits, the next opening takes 11 to 15 ms instead of 61 to 96, and later ones at most 1.5 instead of 5.8.

**The price** is about 190 trusted lines, against the aim of a smaller kernel. A close without a bounded region, under 1% of the requests, now examines every permit.

| What failed | Result |
| --- | --- |
| No index at all, which would have removed 120 trusted lines | 13% of the tenfold requests have an unbounded region: 1,923 us instead of 349 |
| Regions of 30,000 steps | 14,000 steps a request, and 9% still unbounded |
| Only the search from the permit, with 20,000 steps | The 90% trace rose from 2,044 to 2,647 steps. The command's side is usually the small one |
| Zones of 8,192 steps, once held loads are a barrier | 5% worse than 1,024 |

**Next bottlenecks.** The profile is flat: at tenfold, regions take 17%, lemmas 13%, routing 16%, proofs of permits 20% and the index's upkeep 10%.

- A new copy of the state still builds its index in one request: 17 ms for 4,047 permits in compiled code, against 17 to 27 before.
- The worst tenfold request is as slow as before, 22 to 24 ms. A close that is not proven to pass `EARTH_NOT_ISOLATED` without sensors needs a proof for each dispatched close nearby.
- Two requests of the 90% trace spend 150,000 steps on a disconnector whose zone has many held loads, before another permit refuses them.

## Obligations, supports and regions

An obligation is one permit, rule and kind of readings; `Category` is the table of those that count. One with a proof is watched
under the keys of its support. The others are filed by terminal, and found in the regions that `Exposure` lists for the command.
If a region needs over 1,024 steps, all unproven obligations of its category are candidates.

On cf77be35, a request of the crowded trace asked only 3.0 questions beyond its own rules. Checking proofs was 12% of the steps,
and the index at most 14%. Conflict proofs were 62%, nearly all about holds, mostly for dispatched permits. All 13 undecided refusals
had a hold conflict with a dispatched disconnector in a silent station.

Mean steps per request in the recorded traces. Each row after the second is one change to the second:

| Change | Crowded | Half silent | Restoration | Kept |
| --- | --- | --- | --- | --- |
| cf77be35 | 5,671 | 4,194 | 3,150 | |
| A traveling disconnector exposes only permits on its sourceless sides | 5,664 | 3,623 | 2,915 | yes |
| Check the state rules without sensors only for a candidate | 5,590 | 3,480 | 2,797 | yes |
| Regions of 4,096 steps | 5,580 | 4,215 | 3,090 | no |
| Regions of 16,384 steps | 7,100 | 7,552 | 3,163 | no |
| No renewal of broken supports | 5,882 | 3,694 | 3,010 | no |
| No term "was false before" in a gain | 5,855 | 3,906 | 2,915 | no |
| No quantifier over held loads (unsound, to find the cause) | 4,164 | 3,592 | 2,829 | no |

We had guessed that too many questions were asked. The last row shows the real cause: it cut the crowded trace's undecided refusals
from 13 to 1. With a draft of the shared cut searches, a quantifier-free bound on that quantifier's gain cut them from 13 to 7, and
to 0 if the quantifier also counted as true after the movement. Neither is committed: they add trusted code, the second can find
needless conflicts, and barriers for atoms with ignored nodes aim at the same cause in the search.

**Roofline and next bottleneck.** Without any conflict proof, the crowded trace needs about 2,100 steps a request. The tail is single
hold searches through a silent area, and up to 12 dispatched disconnectors that are each proven separately for one command.

### Blocked openings

`bench --scenario restoration --permits 1000 --holds 5000 --seed 911 --duration 25`, one run each, before the two kept changes, on a shared machine:

| Silent stations | 0% | 50% | 90% |
| --- | --- | --- | --- |
| Blocked of 143 emergency openings | 13 | 13 | 12 |
| of which `PERMIT_CONFLICT` | 1 | 7 | 7 |
| Undecided refusals | 0% | 0.29% | 0.91% |

Silence adds 4 points of conflicts, against a target of 1; fewer `DEVICE_RESERVED` refusals hide that in the total. In the crowded
trace, 119 of 2,087 openings have a conflict, and no opening is refused only as undecided. For 70, the conflict is that a dispatched opening
could then separate a held section from an earth. The table requires such a conflict, so only a change of the specification removes them.

### An inexact `BYPASS_REMOVAL`

Seed 14889 had an unknown disconnector with a permit to open. The search for unknown values that avoid the violation could select it as
closed, although the same world had executed that permit. `Mode.isDecidedByPermits` now fixes it at the permit's target.

## Rejected on paper: a stored proof for each permit

The starting design kept, for each permit, the devices that its verdict relied on, and an index from device to permits.
We did not build it:

- A reading change can invalidate a proof. A storm brings 2,500 changes between two commands, so a check would first
  have to repair many proofs, and a missed invalidation would be an unsafe permit.
- A permit that a bad reading has made possibly unsafe has no proof, yet must be protected.
- Proofs are logged and copied state, and the proof that two islands are separate is as large as the cut between them.

## Chosen: search from the commanded device

`Influence` explores the possible graph from the device's terminals, always completing the smaller certain component,
until one unexplored component is left: the anchor, usually the rest of the grid. A permit behind the anchor reaches the
device only through it. If the anchor certainly has every feature of the region that a rule could use, that permit's
verdict is the same with the device moved. If the terminals are certainly connected, the region is empty. Nothing is
stored, so nothing can be out of date.

The argument was wrong three times, and the comparison with the oracle found each case:

| Mistake | Fix |
| --- | --- |
| A moved earthing switch on the anchor was not a feature of the region | Add it explicitly |
| The zone up to the nearest breakers omitted permits on those breakers | List all switches around the zone |
| A source in the anchor does not make a live sensor irrelevant (`VOLTAGE_PRESENT`), and a live sensor in an anchor without a source can be explained by a source behind it | A sensor in the region needs both in the anchor |

The third caused 708 missed conflicts in 1.2 million cases.

## Cost in version 1.0

Conflicts were 19% of a check's time with 1,000 permits. At ten times the grid and permits, the median check took 0.9 to
1.9 times as long over six pairs of runs.

The first version limited each search, not the command. With all 420 stations silent and 40 permits, an opening starved
telemetry on the real cluster, which kept the grid stale. Mean time of a breaker opening in that state:

| Change | Time |
| --- | --- |
| A limit tested between searches | 290 ms |
| Abort inside a search | 59 ms |
| Count the exploration of regions, and lower the total from 400,000 to 300,000 steps | 42 ms |
| Weight that exploration by 3, and stop it at 100,000 steps | 5 ms |

The price: in a connected silent area of more than about 180 stations, an opening was refused while any protected permit
was outstanding. With all stations silent, the fault tests saw 60 of 60 openings refused both before and after the limit.
An ISSUED permit whose own device has become unknown can never be dispatched, so exempting it would be physically safe.
We kept the specified behavior, which protects it; it expires in 30 s and can be cancelled.

## Openings in large silent areas

The limit above refused openings whether or not a conflict existed. Now, if the region is too large, every permit is a
candidate, the nearest first. `RuleInfluence` discards rules in linear time, and the [exact search](exactness.md) decides
the others. An opening only removes paths, so a permit can gain only what needs the absence of one:

| Rule of the permit | An opening can cause it only if the permit |
| --- | --- |
| the hazards of earthing | never |
| `UNSYNCHRONIZED_PARALLEL` | is in the same biconnected block of the contracted possible graph |
| `ENERGIZE_EARTHED`, `EARTH_NOT_ISOLATED` | is reached without passing a certain live sensor |
| `DISCONNECTOR_CHARGING` | is reached without passing a certain source or load |
| `DISCONNECTOR_UNDER_LOAD` | may lose its bypass, or opens and is reached without passing a certain source |
| `DISCONNECTOR_IN_TRAVEL` | or its disconnector is reached without passing a certain source, or live sensor and load; or a bypass is lost |

| Change | Effect alone |
| --- | --- |
| Blocks and the sensor barrier, with budgets that grow with the work done | Undecided 36 to 3 of 4,500 openings, at 30 to 70% silent |
| Explore a zone only after 500 steps | French grid, normal: p99.9 1,170 to 250 us |

One filter was unsound before it was committed: a certain load is no barrier for `EARTH_NOT_ISOLATED`, because an opening can
separate two dead sides that both have loads. We found it by reading, and then wrote `InfluenceTest`, which tries every
pair of switches. It finds that mistake in 2 s, and passes on 80,000 networks.

Proven / undecided conflicts in 1,000 openings with 40 permits (`OpeningBenchmark --permits 40 --states 50 --seed 101`):

| Silent stations | 10% | 30% | 50% | 90% | 100% |
| --- | --- | --- | --- | --- | --- |
| 420 stations | 8 / 0 | 73 / 0 | 370 / 2 | 906 / 0 | 1,000 / 0 |
| French grid | 6 / 0 | 61 / 0 | 372 / 5 | 867 / 2 | 940 / 1 |
| 4,200 stations, 300 openings | 1 / 0 | | 97 / 18 | | 288 / 12 |

We had guessed that most of these refusals were artifacts of the limit. They are not: for nearly all, the check finds a
world in which the permit gains a violation. Only a change of the specification, such as the exemption above, would remove
them.

With half or more of the stations silent, an opening takes 2 to 6 ms on average, and 12 to 16 ms at 4,200 stations. With
1,000 standing permits and 90% silent, the mean over all commands was 8.4 ms, against 3.0 ms when the search gave up
(one run each, before the last filters).

## Second reading of the conflict check from regions

The evaluator of 41533eaf was compared with that of 9087580a on 480,000 commands in 400 random storms: generated grids of 6 to 120 stations and large
random networks, with silence, travel, holds and up to 300 permits. The comparison covered verdicts, reason codes, preemptions, affected sections and the number of notes.

| Difference | Cases | Cause |
| --- | --- | --- |
| An opening no longer conflicts by `DISCONNECTOR_IN_TRAVEL` | 14 | It is in no bypass of that disconnector, as a separate flood fill confirmed. The table does not count such a gain |
| The same by `DISCONNECTOR_CHARGING` | 3 | Two feeder or line breakers, which are no bypass either; judged by reading |
| An undecided refusal became a permit, and a warning about a bypass ended | 2 | A search now finds the proof |

At c7aa5ee6, no further verdict differed. More refusals can be overridden there, as bdb67d82 intends.

Small networks never exceed the limits of regions, supports, the change log or recolored components. With those limits lowered to between 1 and 8, the
oracle's comparisons passed on 6,000 new seeds. On 6,000 new seeds with the real limits, a rebuilt state named another violating world in three refusals
(four on 9087580a). In two, that changed `dependsOnUnknown` of a locked rule, which no override reads.

### A refusal that depended on earlier requests

That happened in 7 of 12,000 networks, and in none of those without the `ProofCache`. The rules of one command share their searches, and a rule with a cached
proof skips its own. A later rule then found another violating world, in three ways:

| Cause | Fix | Differing networks | Mean steps |
| --- | --- | --- | --- |
| A path was taken from a shared search, whose order depends on who began it | `PathRouter` starts its own | 3 of 40,000 | +0.2%; tenfold +0.8% |
| A witness named the true operand that was decided first | `FormulaTree` first completes those before it, within 64 visits | 2 of 60,000 | +0.1% |
| A rejected cached proof discarded the world that a conflict tries first | `ProofSearch` restores it | 2 of 100,000 | 0 |

In one of the last two networks, a conflict's search ends just beyond its step limit or just within it, so an undecided conflict is listed or not. In the other,
two unknown devices are named in another order; we did not trace that. In a large grid, the text can also depend on earlier requests through the limit of
64 visits, cached large worlds, the `UndecidedPermitCache` and a worker's hints. The blackout's worst request takes 2.2% more steps.
We had first suspected the choice of unit disjunctions, which changed none of the failures.
