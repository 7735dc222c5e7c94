# Mutation testing of the kernel

`scripts/mutation-test` runs PIT 1.25.9 with its default mutators on `decision/kernel`. It took 20 minutes with 12 threads on a
shared machine.

## Runs

The one full run, on commit 3f18a40, made 1,038 mutants. The tests killed 884, and 30 more timed out. 101 survived, and 23 had no coverage.
No mutant in a rule's formula survived. The formulas of `HoldRule` and `DisconnectorDuty` changed afterwards.

Some survivors widened a permit: the initial unknown readings, the set of traveling devices, the search from all portable earths, a path
that begins at the next node, the limits of retained readings, and several branches of `Influence`. `InferenceTest` and `NetworkStateTest`
were written for them, and PIT ran again on the classes concerned, not on the whole kernel. One of these tests found a real difference
from the oracle: a replacement proof counted a device that is retained as open as part of the possible graph.

## Survivors that are harmless

The classification is by reading.

| Where | Mutation | Why no permit widens |
| --- | --- | --- |
| `Atom`, `Frame` | Hash codes | `equals` decides |
| `Barrier`, `View.includesView`, `Traversal`, `collectRequired` | A smaller barrier, or a larger region | Fewer proofs are accepted |
| `Gain.deriveLiteral`, `Influence` | A conjunct is dropped, a region stays unbounded, or more elements are selected | The conflict condition is weaker |
| `ConflictCheck` | Order of questions, step limit, no replacement proof, no early end | Every question is still asked until one refuses |
| `ProtectedPermit`, `PermitIndex`, `Kernel.copyFor` | Proofs are renewed, kept or copied less or more often; an ended permit stays | A support is compared with the facts before use |
| `NetworkState` | More changes are replayed; a device stays in the traveling set; a load stays held; a copy reads a sensor that is out of service | Each adds work or violating worlds |
| `Facts`, `Domain`, `WorldSet` | A shortcut is skipped, or a list is null or larger | The result is equal, or the step is rejected |
| `ProofChecker` | The depth is not counted | A stack overflow issues no permit |
| Getters and texts | | No verdict reads them |

## Survivors that are not shown to be harmless

| Where | Mutation |
| --- | --- |
| `Influence.getApproach` | The neighbors of a region are not starts (2); an incomplete search counts as complete |
| `Influence.selectElements`, `ConflictCheck.addQuestions` | Negated conditions (3) |
| `PermitIndex.isProven` | The test on retained readings is negated |
