# Known bug 28: Readers delay commands

**Found by** `HistoryBenchmark` beside `bench --scenario restoration` on eight shared cores: 13 answers over 250 ms with nonstop replays, against 1 without.

**Cause,** as far as [known](../replay.md#thirty-days). A replay competes for the cores, and allocates up to 260 MB in the replica's heap, which lengthens its collector pauses.

**Open, but reduced. It was reproduced in one of two runs.** All processes shared eight cores of an otherwise idle machine, with `--warm-up 20 --duration 40`.

| Replays | Late, of about 4,100 | p99, ms | Slowest, ms | Pauses of the replica with the most | Longest pause of any replica, ms |
| --- | --- | --- | --- | --- | --- |
| Nonstop | 7 | 94 | 327 | 164 | 103 |
| Nonstop | 0 | 12 | 180 | 152 | 27 |
| None | 0 | 13 | 33 | 23 | 24 |

In the first run, followers lost their leader, as in [known bug 18](known-bug-18-elections-without-fault.md). The pause of 103 ms was not on the replica that collected most often, which points to the
competition for cores. A lower priority for replays was not tried, because a starved thread delays each safepoint. Only a separate process for replays would remove the pauses.

**Less allocation was not found.** Replaying a recorded restoration of 13.4 MB allocates 211 MB in about 170 ms. In its allocation profile, about half is Jackson's decoding of the entries,
with 12% at the largest site. No site of the state machine has over 5%. Trimming a few would pass the test below, and leave nearly as many collections.

**Partial fix.** Nothing limited how often replays ran. `ReplayThrottle` now allows 2 s of continuous replays, and then delays the next by three times the duration of the last, up to 1 s.
A replay is never suspended, so a single one is as fast as before.

**Rerun.** `HistoryBenchmark` ran for 36 s beside `bench --scenario restoration --update-rate 20000 --command-rate 20 --leader-timeout-ms 1000 --warm-up 20 --duration 40`, on four cores shared with other work.
Runs alternated. The followers had four or five pauses in each. No replayed state differed from the live one.

| Throttle | Replay queries | Pauses of the leader | Their sum, ms | Cores of the leader | Commands' p99, ms | Slowest command, ms | Slowest replay query, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Without | 114 / 99 | 68 / 59 | 438 / 497 | 1.19 / 1.23 | 27 / 68 | 52 / 210 | 0.67 / 0.97 |
| With | 39 / 42 | 31 / 29 | 276 / 227 | 0.80 / 0.84 | 24 / 35 | 39 / 151 | 1.52 / 1.56 |

Neither build had a late answer at this load, so the runs show half the pauses, and not that the 250 ms hold. The eight-core runs above were not repeated.

**Cost.** A continuous reader gets about 40% as many replays. It delays the replays of other users too, by up to 1 s for each that is ahead of theirs, so a long queue reaches its timeout of 20 s sooner.

**What remains.** While a replay runs, it competes for a core and causes collections as before.

**Tests.** `ReplayThrottleTest.limitsContinuousReplaysToAQuarterOfTheTime` fails without the throttle. `ReplayAllocationTest.fillsTheYoungGenerationWithOneReplay` is expected to fail. It counts the bytes that one replay allocates, and not late answers.
