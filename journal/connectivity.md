# Connectivity under 150,000 changes a second

[Proofs](proofs.md) have replaced this design.

A check asks a few dozen reachability questions in six views of the network. A storm brings 2,500 position changes for
each command.

**All times are from a 32-core AMD EPYC with a load average of 50 to 110 from other work, on JDK 25.** Repeated runs
differed by up to 3x, so only larger ratios mean anything.

    scripts/benchmark org.openjdk.jmh.Main -p grid=420,french.json
    scripts/benchmark io.interlock.benchmarks.check.CheckLatencyBenchmark --grid 4200 --permits 10000

## Designs for version 1.0

Microseconds for N position changes and one query "is this switch bypassed, certainly or possibly?", on one skewed
stream. Each cell has two runs at 420 stations, then the French grid. A test checks that all four designs agree.

| Design | N = 1 | N = 25 | N = 2,500 |
| --- | --- | --- | --- |
| Bidirectional search over nodes | 2.5, 7.1; 6.2 | 3.8, 4.1; 6.5 | 14, 17; 30 |
| **Search over lazily contracted stations** | 2.9, 9.4; 8.9 | 13, 19; 11 | 80, 81; 55 |
| Maintained component labels | 5.7, 5.9; 4.7 | 36, 68; 61 | 3,300, 6,300; 4,200 |
| PowSyBl `DTreeGraphConnectivity` | 12, 14; 21 | 84, 137; 206 | 8,600, 11,700; 12,700 |

Maintained structures pay for every change and lose by 40x or more at the storm's ratio. At N = 1, our lead over DTree
was between 1.4x and 4x.

We expected contraction to beat the plain search, and on this local query it does not: rebuilding a station's summary
costs more than crossing the station once. It pays when a search must exhaust a large area. Full checks with summaries
switched off in the evaluator, one run each, both with pooled index arrays:

| Mean, us | Summaries | Nodes only |
| --- | --- | --- |
| 420 stations, normal | 53 | 75 |
| 420 stations, 2,500 changes between commands | 149 | 89 |
| French grid, normal | 33 | 40 |
| French grid, 40% blackout | 1,152 | 3,143 |

We kept the summaries, because they lose tens of microseconds in one scenario and gain milliseconds in the worst.

One what-if of a random switch, from the second JMH run, in microseconds:

| | 420 stations | French grid |
| --- | --- | --- |
| Full check with reasons (most random commands are refused) | 43 | 19 |
| Copy and full recoloring | 1,840 | 13,000 |
| PowSyBl, toggle in place and count components | 19,600 | 71,000 |
| PowSyBl, the same in a cloned variant | 88,000 | 225,000 |

## Local changes

| Change | Effect alone | Kept |
| --- | --- | --- |
| Pooled index arrays instead of a hash map for each check | p50 22.3 to 21.4 us, within noise | No |
| Nodes for the first 400 vertices, then summaries | Within noise | No |
| Skip a rule if one side is a dead end without what it needs, with smaller initial buffers | Closing a disconnector: 51 to 18 searches, 27 to 7 KB allocated, 25 to 9 us | Yes |
| Remember the features of a large possible component | Blackout p99 3.6 to 2.8 ms | Yes |
| Drop self-loops from a large boundary | Tenfold blackout p99 38 to 22 ms | Yes |
| Keep a path's exclusions when translating a negated atom | Tenfold with silent stations, p99 37-55 to 2.4 ms | Yes |

## A full check in version 1.0

p50 / p99 in microseconds, with 1,000 standing permits (10,000 at 4,200 stations). The normal row spans three to six runs.

| Condition | 420 stations | 4,200 stations | French grid |
| --- | --- | --- | --- |
| Normal | 9-15 / 220-320 | 12-18 / 160-280 | 16-19 / 130-150 |
| 2,500 changes between commands | 60 / 770 | 111 / 1,600 | 31 / 360 |
| Six islands | 12 / 690 | 16 / 300 | 20 / 180 |
| 10% silent, 0.5% bad quality | 18 / 2,300 | 21 / 2,400 | 28 / 6,000 |
| 40% blackout with its breakers closed | 21 / 5,300 | 42 / 18,500 | 82 / 5,400 |

The targets are 10 and 200 us. These runs miss them by up to 2x; a quiet machine was not available. A median check visits
20 to 60 vertices with about three dependent loads each, so at an assumed 30 to 100 ns a load, the floor is 2 to 18 us.

The design is weakest in a large, connected dead area: showing that it has no source takes time linear in its stations.

## Second design: search over nodes, with a lazily updated index

The station summaries (commit 0f026fe) are gone. A search runs over nodes in reused arrays. Once the searches since the last
update have cost as much as an update would, `ViewCache` applies the logged changes to maintained component labels, and the
check continues on those. A storm therefore pays nothing for the index, and a blackout does not flood its dead area.
Results and step counts are the same either way, which `LargeGridTest` checks.

Other work made separate runs differ by 2x. So each variant ran in its own class loader of one JVM, alternately in slices of
1,000 commands. Each cell has the mean of three thirds of a run, then p99, in microseconds.

| Condition, standing permits | Version 1.0 | Now |
| --- | --- | --- |
| Normal, 1,000 | 17, 21, 23; 175 | 13, 14, 17; 126 |
| French grid, normal, 1,000 | 21, 27, 20; 120 | 15, 18, 14; 99 |
| `SATURATED`, the mix of a capacity test, 100 | 34, 36, 37; 180 | 22, 24, 25; 147 |
| 2,500 changes between commands, 1,000 | 99, 95, 99; 542 | 66, 69, 79; 374 |
| 10% silent, 1,000 | 74, 94, 90; 1,243 | 55, 62, 50; 1,222 |
| Blackout, 1,000 | 96, 93, 96; 858 | 57, 52, 54; 949 |
| French grid, blackout, 1,000 | 359, 412, 364; 1,911 | 66, 74, 73; 593 |
| 4,200 stations, blackout, 40 | 104, 70, 71; 626 | 22, 15, 14; 115 |
| 4,200 stations, blackout, 10,000 (one separate run each) | 600; 7,934 | 402; 7,238 |

| Change | Mean without it, then with it | Kept |
| --- | --- | --- |
| The index | `SATURATED` 25.9, 23.7; blackout 131, 54 | Yes |
| Search toward the nearest source of the normal state | `SATURATED` 26.0, 23.7 | Yes |
| Remember a cycle for each switch, and test it before use | `SATURATED` 25.1, 23.7; one change and query 6.1, 4.2 | Yes |
| A second cycle for each switch | One change and query, p99 46, 39 | Yes |
| Skip trees without a source | `SATURATED` 23.2, 23.1, which is within the noise; p99 154, 148 | Yes |
| Omit the cycle search if the index is about to be updated | `SATURATED` 26.1, 23.8 | Yes |
| Rebuild the index whenever searches have cost as much | Storm p99 1,780, against 340 in version 1.0 | No: the cost expires |
| Estimate a change at 40 or 2 visited nodes instead of 8 | `SATURATED` 4 to 5% slower | No |

What it costs:

- p99.9 in a healthy generated grid rose from 0.3-0.4 to 0.8 ms, and with 2,500 changes between commands from 1.1 to 3.4 ms.
- A copy of the state has no index. At 4,200 stations its first check takes under 1 ms, but each of up to four later checks
  builds an index, in about 12 to 20 ms. The slowest check on a copy took 36 ms.

What remains linear in a blackout: a check scans the uncertain points if a terminal is in a large dead area, and a refusal
traces the whole path to a distant source, which takes up to 60 ms at 4,200 stations.

## One JMH run

`scripts/benchmark org.openjdk.jmh.Main -p grid=420,french.json`, on two cores of a loaded machine, with three iterations
whose error exceeds their mean. Each trial ends by comparing its design's answers with DTree's. Microseconds at 420 stations,
then on the French grid:

| Changes and one query | N = 1 | N = 25 | N = 2,500 |
| --- | --- | --- | --- |
| **Production** | 4.7; 3.0 | 5.9; 4.3 | 99; 87 |
| Bidirectional search over nodes, and nothing else | 2.8; 3.4 | 3.9; 4.4 | 16; 25 |
| Maintained component labels | 4.5; 5.6 | 45; 44 | 3,600; 4,000 |
| PowSyBl `DTreeGraphConnectivity` | 10.4; 17.3 | 88; 112 | 6,500; 14,300 |

At N = 1, with a longer warm-up and `-f 3`: production 3.2 ± 0.6; 1.9 ± 0.5, and DTree 11.3 ± 1.7; 16.2 ± 3.5.

| One what-if | |
| --- | --- |
| Full check with reasons | 11; 14 |
| Copy and full recoloring | 880; 7,600 |
| PowSyBl, toggle in place | 12,700; 52,600 |
| PowSyBl, cloned variant | 64,700; 212,000 |
