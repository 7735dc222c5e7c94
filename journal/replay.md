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

The longest history measured had 14 minutes, including a half-silent storm of 200 s. Afterwards, on an overloaded machine, a
moment took at most 843 ms. A store of 30 days, whose
checkpoints are not in the page cache, was not measured.
