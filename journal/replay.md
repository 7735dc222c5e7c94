# Replay of past states

A past state is the preceding checkpoint plus the entries since, applied by the production state machine. A checkpoint is kept at the
first snapshot after 16 MiB of entries or 15 minutes, so the cost depends on that distance and not on the age of the moment. A time
is resolved by bisection. Journal records are derived from the archive on reading, so they add no work to the state thread, and
earlier releases' archives have them too.

`HistoryBenchmark` queries the leader without pause during `bench --scenario restoration --duration 35`: 420 stations, all processes
on one otherwise idle 32-core EPYC, runs alternating with and without it.

| Run | Without replays: commands' p50, p99 (ms) | With replays | Slowest replay (ms) | Slowest journal page (ms) |
| --- | --- | --- | --- | --- |
| 1 | 3.6, 35 | 4.2, 30 | 397 | 34 |
| 2 | 3.6, 30 | 5.3, 37 | 452 | 78 |
| 3 | 4.5, 38 | 4.2, 23 | 404 | 36 |

The p99 does not change measurably. The median may rise by about 0.5 ms; three runs cannot separate that from noise.
All 251 replayed station views equalled the live ones, and all 251 previews agreed with the logged outcome (undecided ones are exempt).

## Thirty days

An idle cluster of 420 stations logs 77 entries and 107 kB a second, mostly proofs of freshness, which Zstandard shrinks to about 30%.
Thirty days are thus about 200 million entries and 90 GB, within the default limit on a disk of 420 GB or more. On a smaller one the
replica now logs how many hours it keeps.

No disk of that size was available. `LongHistoryGenerator` therefore repeats a recorded history, with its real distances between
checkpoints, through `History` and `Archive`: 36 million entries in 8.6 GB, and 100 storms in the archive, spread over 31 days. The default
retention left 30 days and 20 minutes. The full size would add three steps to the bisection; the replay itself is as long.

The cluster was restored from that backup, on one 8-core EPYC virtual machine, and the page cache dropped before each run. The
leader replayed without pause during `bench --scenario restoration --warm-up 20 --duration 40`. Runs alternated.

| Setup | Slowest replay, s | Commands' p99 with replays, ms | Without | Over 250 ms: with, without |
| --- | --- | --- | --- | --- |
| All processes share the cores | 0.98 / 1.12 / 1.21 | 39 / 74 / 103 | 13 / 17 / 27 | 13, 1 |
| The leader has 3 cores to itself; `--update-rate 20000` | 1.28 / 1.20 / 1.88 | 40 / 33 / 56 | 53 / 102 / 26 | 0, 18 |

No journal page took over 142 ms, and no replayed state or preview differed from the live one. The second row's noise exceeds
the effect. The collector's log shows one that isolation cannot remove: a replay allocates up to 260 MB in the replica's heap, so its
pauses rise from under 1% to about 4% of the time, and the longest from 14-28 to 25-34 ms. Only a process of its own would avoid that.

## Filtering by line

In a trial, "who released this line?" could not be asked: the filter took one switch. A line, transformer or load now stands for the
switches up to its breakers. The search merges their existing indexes, so old archives need no new one.
