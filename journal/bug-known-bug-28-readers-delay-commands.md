# Known bug 28: Readers delay commands

**Found by** `HistoryBenchmark` beside `bench --scenario restoration` on eight shared cores: 13 answers over 250 ms with nonstop replays, against 1 without.

**Cause,** as far as [known](replay.md#thirty-days). A replay competes for the cores, and allocates up to 260 MB in the replica's heap, which lengthens its collector pauses.

**Open.** There was no time to measure it again, and nothing was changed. Only a separate process for replays would remove the pauses.
There is no expected-to-fail test, because no amount of allocation is known at which answers become late.
