# Mutation testing of the kernel

`scripts/mutation-test` runs PIT 1.25.9 with its default mutators on `decision/kernel`. It omits the slow oracle tests and those of other modules.

| Full run | Mutants | Detected | Survived | No coverage | Time on a shared machine |
| --- | --- | --- | --- | --- | --- |
| 3f18a40, before 2.0.0 | 1,038 | 914 | 101 | 23 | 20 minutes, 12 threads |
| cf77be35 with the change of 696c5bc1 | 1,183 | 1,010 | 166 | 7 | 39 minutes, 6 threads |

No mutant in a rule's formula survived either run. The first led to `InferenceTest` and `NetworkStateTest`, which found a real
difference from the oracle: a replacement proof counted a device that is retained as open as part of the possible graph.

In the second, many mutants of the regions survived, probably because few permits in a random network are unproven. `ExposureTest`
withholds all supports. The tables classify the second run's survivors by reading. No completed run followed the new tests, so it is
not confirmed that they kill these mutants.

## Survivors that got a test

| Test | Mutations |
| --- | --- |
| `ExposureTest` | The rows of `Exposure`; the extents and sides in `ExposedRegions`; `Obligation.isExempt` |
| `KernelComponentTest` | Two conditions and the numbers of `Category`; colliding ids in `SupportCache`; watching a support that disagrees with the readings; the requirement tables; a support for a list of earths; a retained earth; the change log of retained readings; the traveling set; `Status.isSilent`; selections in `Mode` and `WorldSet`; the order of modes in `Frame`; `Formula.not`; a partial region; the hard work limit; `namesDisconnectors` |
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

## Survivors that are not shown to be harmless

| Where | Mutation |
| --- | --- |
| `Barrier` | Two negated conditions of `deriveFrom`; the mask of `endsWithin` |
| `ConflictCheck.findConflicts` | A negated condition of the early end |
| `Facts` | The masks for retained readings and for `UNKNOWN_POINTS_ACTIVE` |
| `Gain.constrainJunction` | The two constraints are exchanged |
| `Kernel.copyFor`, `NetworkState` | A cache is shared with another model; a copy omits the sensors that are out of service |
| `Traversal`, `WorldSet` | Reads are discarded in other modes, or recorded less exactly under a selection |
