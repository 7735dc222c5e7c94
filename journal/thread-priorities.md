# Thread priorities

**Problem.** On separate hosts with 8 cores, the large size's state thread waited for a core for 14% of the time under plain load, and for 42% with consoles and a model update.
A proposal started four tasks of seconds at once: the catalog, the search index, and the migration, which two or three threads each computed for themselves.

**Design.** One thread prepares a proposed model, and a second caller of a migration waits for the first. `ThreadPriorities` lowers that thread, the queries, the event hub and downloads.
It extends what [the optimizing compiler](restart-under-load.md) already had.

| Rejected | Why |
| --- | --- |
| `-XX:ThreadPriorityPolicy=1` with Java's priorities | It prints a warning unless the user is root, and existing `.jvm` files lack it |
| Raising the state thread | It needs a privilege |
| Lowering the `background` threads | They write the archive, and encode the catalog for which telemetry waits |

## Measurements

`scripts/hard-traffic large consoles --scenario model_update,consoles --seed 6101 --warm-up 20 --duration 20`, alternately on an idle machine with 32 cores. No command failed. Times are in ms.

| | e8e95321 | 7df202cf |
| --- | --- | --- |
| Commands: p50 | 7.8; 5.1; 5.9 | 6.1; 4.7; 6.0 |
| p99 | 46; 36; 39 | 52; 34; 64 |
| Maximum | 122; 86; 82 | **365**; 73; **250** |
| Slowest preview | 42 failed; 1,453; 6 failed | 113; 210; 1,030 |
| Longest silence of a stream | 3,186; 1,567; 1,824 | 510; 549; 1,275 |
| Proposal, s | 7.5; 8.2; 7.0 | 10.4; 8.3; 8.7 |

**Reads gained, and commands did not.** We had expected the opposite. The machine had idle cores, so priorities could matter little, and the two changes were not timed separately. The 365 ms were an election during
the proposal, whose cause was not recorded. A thread of lower priority can delay a safepoint, so the change remains a suspect for it.

The slow previews followed the activation, on followers: only the leader had proved its permits on the new model. Every replica now does that while the proposal waits.
