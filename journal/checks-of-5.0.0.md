# Checks of version 5.0.0

A model that wrote none of the code read the safety changes from 5d04e10b to 01645363, and ran the checks below once each, on four cores of a
loaded virtual machine. The drivers of the comparisons and mutants are not in the repository.

## Read

| Area | Commits |
| --- | --- |
| Kernel: contraction, regions and rules | af57a4e4, af553acb, f12fa8e1, 01645363 |
| Reclosing and withdrawn circuits | 2894ae3d, 41e6293e, 349c5c30, 75dddb45 (its state changes) |
| State versions | 6e26d783, a602bf16, 57d8eb77, 72a8afdf, d207b585, 4a7ef627, ff4d78ae, 11d7db61, d1a4bcbd |
| Holds, old releases and the request deadline | 3759dfe0, 951a9144, 905ed7fd, 6813e8ce, 6e70e49d |
| Consensus, log time and request copies | a6d6295d, a4c61763, c10c2cba, 4877ebf7, 74322733, 8b598475, 95731509, 2033d29e, e49b6faa, 6b607b4a, 80a30dbe, 4f527c3a |
| Recovery and deployment | 0b405486, 0345f319, 40ace9ce, ddd22ef0, 32ba6ef4 |
| Field path | 568aac68, ca6b0ad3, ffd5d6d0, 3491a810, a971b7bb; the replica's side of b4de341f and c8882e3a |

Not read: the gateway's `owner` package, which only simulations start; the move of classes in eea27fde; the import in 6198897a; and changes of the CLI, the views and the benchmarks.
The changes of the fault harness, the oracle, the system tests and the promises weakened no check, apart from the last finding below.

## Run

| Check | Commit | Result |
| --- | --- | --- |
| Random histories on generated grids of five stations, with the contraction forced, against release 4.0.0 | aae5c6b6 | 40,494 commands. None was permitted that 4.0.0 refused with a decided reason. Ten that it left undecided were permitted, and one that it permitted was refused. |
| The same with trips, against searches of single nodes | aae5c6b6 | 63,042 commands. Two were permitted only with the contraction; see below. |
| Random small networks against an independent Python implementation of the rules | aae5c6b6 | 11,857 cases, 3,305 with trips: no unsafe permit, no missing preemption, one needless conflict. |
| Random fault simulation, seeds from 7,200,000 | 3c9f1ed9 | 1,166 seeds passed. |
| The same, seeds from 7,300,000 | aae5c6b6 | 279 seeds passed. |
| Twelve selected mutants of the new kernel code | 6b5418af | Ten were detected. A PIT run of that code gave no result in 11 minutes. |

In both extra permits, a disconnector opens while a distant one has a dispatched opening. The prover showed that the command can only change that one's
load current into a charging current, which no row of `Exposure` counts. A wider region still refuses it, so such a verdict depends on the search limits.

## Findings

| Finding | In | Shown by | State |
| --- | --- | --- | --- |
| A wrong permit: a coarse region omitted the closes behind a line, in a switchyard of over 512 nodes | af57a4e4 | A test | Fixed in af553acb; the test passes |
| The checker accepted a forged proof, because a dead end made a feature depend on its frame | af57a4e4 | A test | Fixed in af553acb; the test passes |
| The console settled a request with its last deadline, not its latest; a client kept the highest incarnation; a wrong status 410 beside replicas of 4.0.0 | 6813e8ce | Reading | Fixed in 6e70e49d |
| No test that was run detected these mutants within its time limit: `PermitIndex` ignores `devicesBeforeFirstTrip`; `TravelingDisconnectors` ignores trips | 2894ae3d, af553acb | Mutants | Open. The code is right by reading, and no present claim reaches the second. |
| A scripted test of the bound on log time was replaced by a weaker one | a4c61763 | Reading | Restored in 8d1dca6a |
| Two fault checks without enough CPU each failed `SECTION_CHANGE` once | 6813e8ce, 507d4e50 | Two further records, and a test | Open: a change and change back [waited in an RTU's backlog](bugs/starved-section-change.md). |
