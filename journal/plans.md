# Plans, and the first use of a view

## Which lines get a plan

Isolation plans for 300 random lines of the French model, in its normal state:

| Planner | Lines with a plan |
| --- | --- |
| no overrides | 100 |
| steps may need an override (mostly radial lines) | 155 |
| also unloads a busbar that only a breaker separates from the line | 191 |

That was version 1.0.0. The other 109 have no disconnector between the line and a source, so no sequence can satisfy `EARTH_NOT_ISOLATED`.

The planner tries a fixed list of rules to override, not every rule that is configured as overridable: a utility that makes
`DISCONNECTOR_UNDER_LOAD` overridable must not get plans that rely on it. A schedule with overrides is `executable` but not
`safe`, so an integration that reads only `safe` stays conservative.

## Truthful, minimal plans

Version 1.0.0 took the first standard sequence that passed. On the French grid that switched whole busbars for one line, and
claimed isolations on which an earth was refused, because only a breaker separated a load.

| Option | Result |
| --- | --- |
| More special cases for station layouts | Rejected untried: the model has no bays or busbars, and the French grid has too many layouts. |
| Search all sequences | Rejected untried: exponential in the switches of a busbar. |
| Four standard sequences, each minimized by leaving out groups of steps and checking again (chosen) | The table below. |

200 lines, transformers and busbars each of the French grid without an overlay (`planning.OutagePlanBenchmark MODEL 200 2`):

| | 1.0.0 | Now |
| --- | --- | --- |
| Plans | 421 | 363 |
| Of these, a portable earth is refused | 57 | 0, by checking the earth as the goal |
| Steps, where both have a true plan | 2,262 | 1,935 |
| Overrides there | 97 | 58 |

The one true plan that was lost showed a bug, since fixed: an isolating load-break switch was closed again as a ring breaker.
Ten plans grew by one step; those inspected close another circuit's breaker again. Candidates and minimization were not
measured separately.

Positions cannot tell a feeder that an outage switched off from one that was off before. Two facts do. A minimal isolation
opens infeeds and not feeders, so `RESTORE` closes only the breakers that an isolation would open. The movement history excludes
those that opened long before. An infeed that was switched off just before the outage passes both tests, so the isolation plan
studies the later `RESTORE` too, and names the difference. The reversal is exact.

## Cold start

All figures are from a shared 32-core machine at a load average of 70 to 90.

| Rounds of `ViewWarmUp` | CPU time of the first 200-step check at 420 stations, in process |
| --- | --- |
| 0 | 86, 117, 131 ms |
| 1 | 93, 96, 99 ms |
| 4 (chosen) | 65, 74, 75 ms |

Later checks take 17 to 44 ms.

A client command took 2.6 to 2.8 s, and takes 1.5 to 1.6 s with a class-data archive. `-XX:+AutoCreateSharedArchive` was
rejected: it keeps the classes of the first run, which is often `--help` or a usage error. The launcher instead keeps the archive
of the first successful query, which takes 3 to 4 s longer once.

## The order of breakers

Openings were ranked only by the loads that they lose. A feeder that shares its load with another busbar loses none, and neither does the
transformer while that feeder is closed. So the transformer could open first, and the feeder then carried the whole busbar. Closings
had no order at all. Both now follow an estimate of the impedance to the nearest source (`SourceDistance`).

| Option | Verdict |
| --- | --- |
| Open all feeders first | Right, but one override for each feeder instead of one in all |
| Transformers last | Wrong on the high-voltage busbar, which they would then feed backwards |
| The widest path by voltage | A feeder and a transformer's secondary have the same voltage, and one step-up transformer flattens all paths |
| Impedance from typical weights and the voltage | Chosen: one Dijkstra search from each breaker to its nearest source |

A remedy could pass a close by switching off the busbar behind it. It must now leave every busbar and circuit energized that the bare
command would.
