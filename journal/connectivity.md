# Connectivity under 150,000 changes a second

A check asks a few dozen reachability questions in six views of the network. A storm brings 2,500 position changes for
each command.

**All times are from a 32-core AMD EPYC with a load average of 50 to 110 from other work, on JDK 25.** Repeated runs
differed by up to 3x, so only larger ratios mean anything.

    scripts/benchmark org.openjdk.jmh.Main -p grid=420,french.json
    scripts/benchmark io.interlock.benchmarks.check.CheckLatencyBenchmark --grid 4200 --permits 10000

## Designs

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

## A full check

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
A cache of dead components between checks would be the next step.
