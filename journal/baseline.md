# Baseline

The baseline is commit `8200ad374851593b9fa2b9e6e8071b422f140a2d`, the first on which the whole main job was
checked end to end. Later versions are timed against it.

One run each, with the whole cluster and the load generator on one 8-core AMD EPYC virtual machine. A 1 KB synchronous
write took 1.6 ms on a machine of the same type.

| `bench --duration 600` | Default rules | All rules `DO_NOT_CHECK` |
| --- | --- | --- |
| Commands/s, updates/s | 59.5, 150,103 | 59.5, 150,040 |
| Request p50 / p99 / p99.9 / max, ms | 3.9 / 11.6 / 17.6 / 43.7 | 21.3 / 107 / 161 / 203 |
| Dispatch p50 / p99 / p99.9 / max, ms | 4.0 / 11.9 / 18.7 / 39.7 | 24.1 / 108 / 161 / 192 |
| Empty entry p50, ms | 3.5 | 13.7 |
| Answers over 250 ms | 0 of 66,121 | 0 of 71,456 |
| The same in the 10 s of warm-up | 52 of 1,040; max 328 ms | 241 of 1,164; max 721 ms |
| Permits voided | 276 of 30,394 | 29,147 of 35,731 |
| Accidents | 0 | 1,800 |
| Resident memory of a replica | 675 to 725 MiB | 779 to 812 MiB |

A 20 s run on a third machine of that type was slower: p50 8.6 ms, p99 26 ms.

The French grid took 98 s to start with `up`, of which 28 s were one fsync for each station's certificate and key. The
line `.CTLOL31FINS` was then isolated in 5 commands and restored in 4.

Three gaps showed: a cold JVM misses 250 ms, the tail is above 10 ms, and checks slow down on a grid with faults.

## Against release 1.0.0

Three alternating runs of the storm, blackout and islands scenarios on 32 cores gave the rows in
[performance](../docs/performance.md). An earlier series of 30 s storms had p99 6.1 to 7.8 ms, against 8.1 to 10.0 for the
baseline. The gain has a price: the whole runs, start-up included, used 20% more CPU time than the baseline's (median
1,140 s against 947 s). The longer warm-up and earlier compilation are the likely cause; it was not isolated.

## The same traffic for both versions

**Problem.** The baseline lacks most benchmarks and `--ramp-up`, and its `bench` does not warm up its client. Running each
version's own tools would compare the tools too.

| Option | Result |
| --- | --- |
| Today's `bench --cluster` against the baseline's `up` | Works. The update rate was infinite, because the old simulator's counters have no time |
| Today's benchmarks, with the baseline's jars first on the class path | Works for the core. In `FailoverBenchmark` no replica started with all jars of both versions, and the workload did not start with none of today's core |
| Branches for the baseline in today's benchmarks | Not built: they would stay in the code for one old commit |
| A patch on the baseline that adds only what the benchmarks call | Chosen: `benchmarks/baseline.patch`. The commit never changes, so the patch always applies |

`scripts/compare` combines the first two with the patch. Packages moved after 1.0.0, so the baseline gets the benchmark
classes of that release. Each version keeps its own simulator, JVM options and
`GatewayBenchmark`, whose load is the same. `ConnectivityBenchmark` cannot run on the baseline, whose `PathSearch` has other
parameters; its reference is DTree in the same JMH run. `VoidingRateTest` is the same file in both versions.

Three failover runs of the baseline ended because a killed replica did not return. The two whose logs we kept could not bind
their port: those hosts took ephemeral ports from 16384 to 32767, which overlaps the range of `PortAllocator`. We reserved
the ports and repeated the runs.

## Against e378381

Both versions ran alternately on the same 8-core AMD EPYC virtual machine; for failover, each pair had its own.

| Figure, in three runs | e378381 | Baseline |
| --- | --- | --- |
| First command, ms | 58, 49, 49 | 253, 233, 273 |
| Leader killed 30 times: median gap / slowest answer, ms | 64/105, 82/169, 70/150 | 282/858, 239/829, 298/1,119 |
| Leader paused | 59/68, 62/92, 57/73 | 124/354, 117/262, 126/294 |
| Leader cut off | 76/120, 57/69, 56/59 | 121/351, 119/328, 120/318 |
| Gateway killed | 18/58, 9/59, 16/71 | 9/72, 9/27, 11/32 |
| Extra elections in these 360 faults | 1 | 4 |
| Change to decision, p99, ms | 23.9, 21.1, 27.3 | 30.9, 30.7, 26.4 |
| Check at 420 stations, p50 / p99, us | 7.2/194, 9.4/245, 6.0/191 | 21.5/300, 14.6/179, 13.8/195 |
| Check on the French grid | 7.9/76, 14.0/179, 12.4/147 | 18.5/246, 18.7/270, 18.3/225 |
| Check at 4,200 stations | 7.3/109, 7.5/108, 7.7/133 | 16.9/101, 13.9/95, 15.4/105 |
| Undecided refusals with 1,000 permits, seeds 1 to 3, % | 0, 0, 0 | 0.94, 1.9, 3.3 |
| The same on the French grid | 0.004, 0, 0.13 | 6.8, 1.6, 2.3 |
| Gateway at 420 stations, M updates/s for each core | 11.1, 10.6, 9.6 | 10.2, 8.6, 8.5 |
| Gateway at 4,200 stations | 1.06, 1.01, 1.06 | 0.91, 0.93, 0.98 |
| Storm for 20 s, p99 of requests, ms (this row and the following: be26b00) | 13.7, 13.8, 15.8 | 18.5, 20.9, 22.0 |
| Position changes | 30.6, 26.4, 25.3 | 82%, 69% and 15% fail |
| Blackout | 12.7, 8.8, 8.4 | 35.9, 32.4, 26.6 |
| Islands, four pairs on four machines | 22.1, 11.9, 9.4, 21.4 | 24.3, 26.9, 11.7, 29.5 |

The check's median halved, but on generated grids its p99 is no better than the baseline's.
