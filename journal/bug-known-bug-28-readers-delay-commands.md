# Known bug 28: Readers delay commands

**Found by** `HistoryBenchmark` beside `bench --scenario restoration` on eight shared cores: 13 answers over 250 ms with nonstop replays, against 1 without.

**Cause,** as far as [known](replay.md#thirty-days). A replay competes for the cores, and allocates up to 260 MB in the replica's heap, which lengthens its collector pauses.

**Open: reproduced in one of two runs, and nothing was changed.** All processes shared eight cores of an otherwise idle machine, with `--warm-up 20 --duration 40`.

| Replays | Late, of about 4,100 | p99, ms | Slowest, ms | Pauses of the replica with the most | Longest pause of any replica, ms |
| --- | --- | --- | --- | --- | --- |
| Nonstop | 7 | 94 | 327 | 164 | 103 |
| Nonstop | 0 | 12 | 180 | 152 | 27 |
| None | 0 | 13 | 33 | 23 | 24 |

In the first run, followers lost their leader, as in [known bug 18](bug-known-bug-18-elections-without-fault.md). The pause of 103 ms was not on the replica that collected most often, which points to the
competition for cores. A lower priority for replays was not tried, because a starved thread delays each safepoint. Only a separate process for replays would remove the pauses.

**Test.** `ReplayAllocationTest.fillsTheYoungGenerationWithOneReplay` is expected to fail. It counts the bytes that one replay allocates, and not late answers.
