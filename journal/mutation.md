# Mutation testing of the kernel

`scripts/mutation-test` runs PIT 1.25.9 with its default mutators on `decision/kernel`. It omits the slow oracle tests and those of other modules.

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
