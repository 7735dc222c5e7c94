# Batching in the gateway

**Problem.** A change should reach decisions within 25 ms at p99, but every batch costs each replica a log entry.

`GatewayBenchmark` runs one gateway over TLS between open-loop stations (Zipf rates, 10 frames a second each) and the real
state machine, without replication or disk. Latency runs from a change's scheduled send time until the state includes it.
Cores are those of the gateway's event loops, without garbage collection. All runs shared 32 cores with other work, at a
load average of 19 to 79, so the tails are pessimistic.

    scripts/mvn -DskipTests package
    java -XX:+UseZGC -cp "benchmarks/target/classes:$(cat cli/target/classpath)" \
        io.interlock.benchmarks.gateway.GatewayBenchmark --batch-interval-ms 5

## Interval

420 stations, 150,000 updates/s, 1,500 changes/s. Two alternating rounds; a third was dropped to free the machine.

| Interval | p50 (ms) | p99 (ms) | Log entries/s | Cores |
| --- | --- | --- | --- | --- |
| 1 ms | 2.9, 1.9 | 16.5, 8.0 | 358, 437 | 0.46, 0.35 |
| **5 ms** | 5.0, 5.0 | 19.6, 12.4 | 161, 162 | 0.32, 0.34 |
| 20 ms | 13.7, 13.5 | 26.9, 26.1 | 47, 47 | 0.35, 0.31 |

20 ms misses the target, and 1 ms more than doubles the entries. A batch with only watermarks waits 25 ms.

## Buffer size: a wrong guess

The first version buffered 512 changes for each station, and replaced more by a snapshot. With all 150,000 updates/s real
changes, the busiest station sends 2,270 in one frame, so it overflowed every time. That is safe, but voids its permits.

| Capacity | Changes replaced by snapshots, of about 3 million | p50, p99 (ms) | Cores |
| --- | --- | --- | --- |
| 512 | 943,341 | 6.4, 12.4 | 0.49 |
| **4,096** | 0 | 7.5, 15.6 | 0.49 |

The small buffer had also limited what a flooding station could write to the log. The rate limit does that now, by
charging a change as five updates.

## Throughput

One run each.

| Stations | Updates/s | Event loops | Cores | Updates/s for each core | p99 (ms) |
| --- | --- | --- | --- | --- | --- |
| 420 | 5.0 M | 2 | 0.35 | 14 M | 13.0 |
| 4,811 | 1.5 M | 4 | 2.46 | 0.62 M | 16.5 |
| 4,811 | 1.5 M | 2, saturated, profiler on | 2.05 | 0.74 M | 48.8 |

The cost follows frames, not updates: 33 times the updates in the same frames cost nothing measurable. At 4,811 stations
there are 96,000 frames a second, half of them probes and echoes, at about 25 us each. Socket reads and writes lead the
profile, then TLS; validating and applying updates has a twentieth of the samples of the system calls. So the target of
1 M updates/s for each core is missed at an average of 32 updates a frame, and would be met from about 50. A longer
`probeIntervalMs` would trade tolerated lag for CPU. [A later entry](gateway-transport.md) lowers the cost of a frame.

## What batches cost the leader

Three intervals ran at once, with `--stations 1400 --update-rate 500000 --event-loops 1`, in two rounds.

| Interval | Log entries/s | The benchmark's leader, cores | p50 (ms) | p99 (ms) |
| --- | --- | --- | --- | --- |
| 2 ms | 374, 366 | 0.13, 0.13 | 3.7, 3.9 | 7.3, 12.8 |
| **5 ms** | 183, 179 | 0.09, 0.09 | 5.6, 6.1 | 11.9, 29.9 |
| 10 ms | 95, 94 | 0.06, 0.07 | 8.3, 9.0 | 14.5, 36.2 |

10 ms saves the leader about 0.025 cores for each gateway. We kept 5 ms, because the latency has no 3 to 6 ms to spare.

## One watermark instead of two

Both gateways of a station prove the same freshness. `WatermarkThrottle` makes the leader skip a report without data that would
lower an age of at most 500 ms by less than 125 ms. A station with a dispatched command is exempt, because a watermark can end it.

Skipping a report would leave a gap in its gateway's sequence ranges, so a gateway repeats the range of a report without data.
A 1.0.0 gateway does not. The leader therefore skips a range only after it has seen a repetition on that connection.
Not advancing the range at all would need no such detection, but a restarted gateway's stream would never become contiguous.

Three alternating rounds of `bench --stations 1400 --update-rate 500000 --command-rate 100 --warm-up 15`, on six cores:

| | Every watermark | Skipping |
| --- | --- | --- |
| KB/s that a follower receives | 980, 958, 996 | 724, 724, 701 |
| The leader's state thread, cores | 0.193, 0.181, 0.195 | 0.189, 0.195, 0.177 |
| Request p99 (ms) | 35, 40, 46 | 38, 63, 37 |

Replication traffic falls by 27%. **A wrong guess** was that the state thread would gain too: at this size, with encoding
already on another thread, the difference is within the noise. Ten times the size did not fit on these cores.

**The price.** When the gateway whose watermarks are logged fails, one interval between watermarks can be 335 ms instead of 210.
A station that falls 1.5 s behind at that moment stays fresh, unless the leader fails then too. It can then be unknown for
about 100 ms, which refuses commands but permits nothing.
