# Plans, and the first use of a view

## Which lines get a plan

Isolation plans for 300 random lines of the French model, in its normal state:

| Planner | Lines with a plan |
| --- | --- |
| no overrides | 100 |
| steps may need an override (mostly radial lines) | 155 |
| also unloads a busbar that only a breaker separates from the line | 191 |

The other 109 have no disconnector between the line and a source, so no sequence can satisfy `EARTH_NOT_ISOLATED`.

The planner tries a fixed list of rules to override, not every rule that is configured as overridable: a utility that makes
`DISCONNECTOR_UNDER_LOAD` overridable must not get plans that rely on it. A schedule with overrides is `executable` but not
`safe`, so an integration that reads only `safe` stays conservative.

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
