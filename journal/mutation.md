# Mutation testing of the kernel

`scripts/mutation-test` runs PIT 1.25.9 with its default mutators on `decision/kernel`. It omits the slow oracle tests and those of other modules.
[The last section](#the-runs-for-310) explains the survivors of the present kernel.

| Full run | Mutants | Detected | Survived | No coverage | Time on a shared machine |
| --- | --- | --- | --- | --- | --- |
| 3f18a40, before 2.0.0 | 1,038 | 914 | 101 | 23 | 20 minutes, 12 threads |
| cf77be35 with the change of 696c5bc1 | 1,183 | 1,010 | 166 | 7 | 39 minutes, 6 threads |
| 6f0e4d0d | 1,173 | 1,048 | 122 | 3 | |

No mutant in a rule's formula survived the first two runs. The first led to `InferenceTest` and `NetworkStateTest`, which found a real
difference from the oracle: a replacement proof counted a device that is retained as open as part of the possible graph.

In the second, many mutants of the regions survived, probably because few permits in a random network are unproven. `ExposureTest`
withholds all supports. The next two tables classify the second run's survivors by reading.

A partial run on 29728dbf detected 418 of 457 mutants in `logic`, and 510 of 519 in `network`, `rules` and the other classes whose
names do not start with C, E or P. No full run has followed the redesign of the conflict check in e335929f.

## Survivors that got a test

| Test | Mutations |
| --- | --- |
| `ExposureTest` | The rows of `Exposure`; the extents and sides in `ExposedRegions`; `Obligation.isExempt` |
| `KernelComponentTest` | Two conditions and the numbers of `Category`; colliding ids in `SupportCache`; watching a support that disagrees with the readings; the requirement tables; a support for a list of earths; a retained earth; the change log of retained readings; the traveling set; `Status.isSilent`; selections in `Mode` and `WorldSet`; the order of modes in `Frame`; `Formula.not`; a partial region; the hard work limit; `namesDisconnectors` |
| `BarrierTest`, `KernelComponentTest` after the third run | The masks of `Facts`; a cache that `Kernel.copyFor` shares with another model; a copy of `NetworkState` without the sensors that are out of service |
| `AuthorizationBindingTest` | `Authorization.getRequest` |

## Survivors that are harmless

| Where | Mutation | Why no permit widens |
| --- | --- | --- |
| `Atom`, `Frame`, `SupportCache` | Hash codes, capacity, no entry stored or found | `equals` or the id decides; a miss needs a new proof |
| `View`, `collectRequired`, `Barrier` without assumptions or features | A smaller barrier | Fewer proofs are accepted |
| `Category`, `ClaimChecker`, `ConflictCheck`, `ExposedRegions` | More categories, a failed lemma, an unbounded region | More questions are asked |
| `ConflictCheck` | Order of questions, no replacement proof | Each is asked until one refuses. The order can understate the remaining wait |
| `PermitIndex`, `Kernel`, `Traversal` | Supports are renewed or kept less or more often, or keep more reads | A support is compared with the facts before use |
| `NetworkState`, `Domain`, `Facts`, `WorldSet` | More changes are replayed; a list is larger, unsorted or null; a shortcut is skipped | The result is equal, or the check is rejected or throws |
| `ProofChecker`, `WorkMeter` | Depth or steps are miscounted | They limit work; a stack overflow issues no permit |
| `Prover`, `hasAssumptions`, `ofIssued`, `validateScopes`, `Kernel.isIndependentOfUnknowns` | Return values | No authorization relies on them |

## The last survivors

After the partial run, the mutants below were neither killed nor shown to be harmless. New tests followed, and PIT ran on `Gain`, `Barrier`
and `Traversal` of bf178e99 with only `BarrierTest`, `InferenceTest`, `TraversalTest` and `KernelComponentTest`. That takes a minute;
with all tests, it had not ended after 35. The first two tests alone had detected 117 of 152 mutants before `BarrierTest` grew. The four detect 135.

| Where | Mutation | Effect | Killed by |
| --- | --- | --- | --- |
| `Gain.constrainJunction` | The two constraints are exchanged | Every gain meets both, so it only adds conflicts | `InferenceTest.derivesTheExactGainOfAJunctionOfLiterals`, also applied by hand |
| `Barrier` | Two negated conditions of `deriveFrom`; the mask of `endsWithin` | A smaller barrier, which a test of soundness cannot see | `BarrierTest.derivesEachKindOfExclusion` |
| `Traversal` | Reads are not discarded, or only in the other modes | A larger support in mode WORLD | `TraversalTest.recordsOnlyTheOpenBoundaryAndThePathToTheBarrier` |
| `Traversal` | The first node counts as unvisited | It is visited twice | `TraversalTest.visitsEachNodeOfAFloodFillOnce` |

Of the other 17, seven lie in code that only other tests reach. Five change the order of a search, three the time at which its numbers are
cleared, and one reads an edge twice. One is in `Barrier.isEmpty`, which only the prover calls.

## Deleted rows of the table of exposures

A PIT run on the redesigned conflict check had no result after 15 minutes. So we made the region of each of the 32 exposures empty in turn.
The first 1,000 seeds of `ExposureTest` detected only 18. Its 1,500 seeds detect one more, and `ExposureRowsTest`, which tries all pairs of switches on tiny
networks, nine. Four remain. Three are for a close that joins an unknown or traveling disconnector to a permit, and other rows probably include them. The fourth is an
open device that leaves a side without a source or load. `ConflictCheckTest` has a case for the early end of `findConflicts`; no PIT run has confirmed it.

### The four remaining rows

The regions are larger than the exposures, so one row's region often hid the lack of another. `ExposureOracle` now evaluates the definition of
an exposure in every world, and `ExposureRowsTest` asks two separate questions: whether each conflict has an exposure, and whether the regions find
each exposed permit. In 100,000 tiny networks, every conflict had an exposure, and 29 of the 32 were the only one of some conflict. The test
requires that of every row, so it detects any emptied row, and any needless one. The other three are deleted, which saves 0.2% of the steps:

| Row for a close that joins a disconnector to a permit | Why it is needless |
| --- | --- |
| The permit's side has no source or load (unknown, and traveling) | Without a live sensor that side lacks voltage. With one, the formula needs the disconnector closed on a source. Both have a row |
| No breaker lies between them (traveling) | Only the formula for an unknown disconnector has a path in that view |

## The runs for 3.1.0

| Attempt | Result |
| --- | --- |
| 1,200 networks in `KernelTest`, units of 4 mutants, 48 cores | A ninth of the units in 5 minutes; stopped. Each survivor ran minutes of tests |
| 54 networks, units of 8, PIT's default timeout | Five of six shards ended in 9 minutes. 48 mutants counted as detected by a timeout, even changed hash codes |
| One JVM for each mutant, so that static tables are mutated too | A minute a mutant, and useless: PIT runs the tests once before it installs a mutant |
| Units of 16, a timeout of 20 s plus three times the test's duration | 11 minutes on four machines of 8 cores: 1,312 of 1,440 detected, 5 of them by an endless loop |
| The same on 7b321d60, whose kernel is that of 3.1.0, with all tests below | 1,347 of 1,462 detected, 5 of them by a timeout. 115 survive, and all are covered |

Earlier runs used the default timeout, so they probably overstate the detected mutants. PIT cannot judge code that runs only in a static
initializer; tests call `Category.listAll` and the lists of `Exposure` directly, and `ModeTest` checks the table of requirements.

### Survivors that could hide a violation or a conflict

| Test | Mutations |
| --- | --- |
| `ExposureRowsTest`, whose `RandomStepCounter` ends searches anywhere | An unbounded region counts as complete; a side is skipped as symmetric or repeated; the rows for a charging disconnector that opens, for a traveling one, and for holds |
| `ConflictCheckTest` | Two permits of one device count as one; a silent disconnector is exempt from holds; the longest wait is not the first conflict |
| `KernelTest` | An opening's own supports prove its obligations |
| `KernelComponentTest` | A support is filed under another rule; a substitution changes the tags of node 0; a load stays held; retained readings are lost in a copy or a list; the gain of a universal quantifier; `BYPASS_REMOVAL` as a rule on one world |

None of these tests found a defect in the unmutated kernel. On 7b321d60, `ExposureRowsTest` also passed on 300,000 networks, and the comparison
of verdicts with the oracle on 720,000 commands in 30,000 new ones.

### Survivors that cannot

These are the 115, classified by reading.

| Where | Mutation | Why no permit widens |
| --- | --- | --- |
| `Atom`, `Formula`, `Frame` | Hash codes | `equals` decides |
| `Category`, `ProvenFormula`, keys in `PermitIndex` and `ExposedRegions` | A flag of a number is inverted or subtracted | The numbers stay distinct |
| `ConflictCheck` | The order of near permits; the deferral of a condition | Each question is asked until one refuses |
| `ConflictCheck`, `ClaimChecker`, `ExposedRegions`, `Exposure.defineSides`, `Obligation`, `Domain` | A lemma or a separation fails; a condition counts; a region is unbounded or has another limit; more groups, obligations or elements | More proofs are required |
| `PermitIndex`, `Kernel`, `Support` | Supports are stored, renewed, evicted or filed more or less often | A permit without a watched support is listed as unproven |
| `RuleCheck.reuseCheck`, `Support.ofExactReads`, `ClaimChecker.findSupport` | An earlier check is not reused; a permit gets no support | A proof is required instead |
| `Traversal` | The order of a search; when its numbers are cleared; an edge is read twice | The region is the same |
| `Facts`, `WorldSet`, `NetworkState` | A shortcut is skipped; a list is longer or null; more changes are replayed | The result is equal, or a cut is rejected |
| `ProofChecker`, `Prover` | Depth or steps are miscounted; fewer required literals; a retry; a longer list of conflicts | They limit work, or reject a proof |
| `Kernel.isIndependentOfUnknowns`, `hasAssumptions`, `Condition.NEVER` as null | Return values | Only texts, the prover or a static table read them |

### The size of the kernel

Work limits and the storage of supports moved to the prover, which took the kernel from 2,928 to 2,877 lines with the same work. The reuse of a worker's
check and a narrower exposure brought it back to 2,930. The kernel now checks the model, command and formula of each cached entry. No survivor was dead code: nearly all lie in shortcuts that must be trusted, because they skip
a proof. We removed each alone, and summed the mean steps of the eight traces of 3.0.0:

| Removed | Steps | Note |
| --- | --- | --- |
| Renewal of supports | +46% | |
| The kernel's search prefers a neighbor toward a source | +13% | The worst restoration request takes 13 times as many |
| An indexed group without an unproven obligation needs no region | +10% | |
| A permit's own supports prove its obligations | +9% | |
| The search of the far side | +9% | |
| The search between a permit and the command | +7% | |
| Needless reads are discarded; the deferred state rules; held loads as a barrier | +1 to 2% each | Up to 9% in one trace |
| One certain path to a source; symmetric sides; a support that reads no live sensor | +0.1 to 0.3% each | About 9 lines in all |
| The first short search of a side, or of a separation; `mayCount` | -0.2 to -0.4% each | About 14 lines. Each raises some trace's mean or maximum, so they stay |

The order of conflicts and the queue of renewals need no trust, but by our estimate their interfaces would be half as long as they are. The limit of 2,650
lines therefore needs a slower kernel, or fewer kinds of proof steps, which logged proofs use.

## Classes after 3.1.0

The kernel has gained about 700 lines. Only these classes were mutated since, with `CLASSES`:

| Class | Mutants | Undetected | With new tests | Remarks |
| --- | --- | --- | --- | --- |
| `RecentTrips` | 17 | 16 | 0 | Its only tests were in the state module, which the run omits. `RecentTripsTest` is new |
| `PlainBounds` | 42 | 4 | 0 | `PlainBoundsTest` adds quantifiers, deferred formulas and unknown earthing switches |
| `Obligation` | 28 | 5 | 0 | `ReadingSelectionTest` adds the trips that count for a dispatched disconnector |
| `RuleCheck` | 49 | 2 | 1 | One reused a proof that needs a live sensor for the check without sensors. The other only reuses no earlier check |
| `HoldRule` | 31 | 0 | 0 | |
| `Category` | 43 | 6 | 6 | The number of a category, `NEVER` as null, and `listAll` |
| `EnclosureCache` | 55 | 14 | 14 | By reading, they change which islands are stored, or the count of steps |

The new tests found no defect in the unmutated kernel.
