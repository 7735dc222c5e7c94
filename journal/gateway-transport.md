# The cost of a frame in the gateway

**Problem.** With 4,200 stations and 1.5 M updates/s, a gateway took 1.6 to 1.9 cores, against a goal of 1.5. Each second it
reads 42,000 update frames and 21,000 echoes, and writes 21,000 probes.

    scripts/benchmark -XX:+UseG1GC -XX:ParallelGCThreads=4 -XX:MaxTenuringThreshold=1 -XX:+UseTransparentHugePages \
        -Xmn256m -Xms1g io.interlock.benchmarks.gateway.GatewayBenchmark --stations 4200 --update-rate 1500000

All runs used six cores of a virtual machine whose other 26 were busy. Cores are those of the gateway's event loops. The
stations' frames are unchanged.

## Roofline

A C program with the same links and frames, on plain loopback TCP with `epoll`, does nothing but the system calls. One run each.

| Links | Wakes for each event | Polls every 2 ms | Every 5 ms |
| --- | --- | --- | --- |
| 420 | 0.21 cores | 0.12 | 0.10 |
| 4,200 | 0.92 | 0.74 | 0.66 |

So these frames allow at most about 2 M updates/s for each core, before TLS. The gateway's samples were 49% kernel, 21% Netty,
15% BoringSSL, 10% station code and 5% uplink. TCP acknowledgements, which the kernel sends inside `read`, took 15% alone.

**A wrong guess** was that wake-ups dominate. The profile is flat, and its leading entries are trivial functions that first touch
a link's socket, TLS state or Java objects. That points to cache misses, which we did not confirm with hardware counters.

## Options

Consecutive identical runs differed by 10%, so epoll and early probes first seemed to gain nothing. The variants therefore ran
at the same time on the same cores, each with `--stations 1400 --update-rate 500000 --event-loops 1`.

| Change | Cores without / with, in each round | Gain by itself | Verdict |
| --- | --- | --- | --- |
| Station loops poll every 2 ms | 0.60 / 0.56, 0.72 / 0.67, 0.68 / 0.68 (a) | 5% | kept; adds 1.3 ms to the median |
| A probe leaves just before a read | 0.56 / 0.52, 0.67 / 0.63, 0.68 / 0.66 (a) | 5% | kept |
| Native epoll | 0.57 / 0.54, 0.60 / 0.56 | 6% | kept, with NIO as the fallback |
| No leak detection in Netty | 0.68 / 0.66, 0.55 / 0.54 | 2% | kept |
| io_uring with a buffer ring, against NIO | 0.57 / 0.52, 0.60 / 0.53 | 10% | 4% over epoll does not pay for a third transport |
| Netty on `sun.misc.Unsafe` | 0.68 / 0.64, 0.55 / 0.52 | 6% | deprecated for removal |
| Our own socket and `SSLEngine` driving, without Netty's pipeline (3ced5e8) | 0.65 / 0.57, 0.61 / 0.53, 0.61 / 0.54 | 12% | reverted: 800 lines of our own under every consensus and station link |

(a) The last two rounds were disturbed: every variant had a p99 of 28 to 87 ms.

Single consecutive runs showed no gain from the pooled allocator, huge pages for `malloc`, or polling every 5 ms.

**Early probes.** A probe is due after 210 ms, but leaves from 190 ms on when input arrives. It is written before the read, so it
carries the acknowledgement: the gateway sends 2.9 segments for each probe instead of 3.6. The first attempt wrote after the read,
when the kernel had already acknowledged. The gain needs stations that report cyclically or often, as the simulated ones do.
Some of it may only move to the kernel's timers: all six cores together were as busy in one pair of runs, and 2% and 7% less
busy in two others. With polling, the highest age of a reading grows by up to 14 ms.

**Not built.** A station could hold an echo until its next update frame. That saves a third of the reads, but adds up to 100 ms to
the age, and changes every station adapter.

## Result

| Load | Cores before | Cores after | Updates/s for each core after | p99 before; after (ms) |
| --- | --- | --- | --- | --- |
| 4,200 stations, 1.52 M/s, alternately | 1.86, 1.63, 1.68 | 1.26, 1.38, 1.40 | 1.09 to 1.21 M | 22, 54, 18; 14, 46, 20 |
| 420 stations, 152,000/s | 0.28 | 0.23 | 0.66 M | 8.7; 7.7 |
| 420 stations, 5 M/s | 0.40 | 0.38 | 13 M | 10.9; 10.8 |

Both versions missed the p99 of 25 ms in the second round. We suspect the other work on the machine, but did not isolate it.

## Against the baseline

Gateways and the simulator do not cause the higher CPU time of whole runs. Three alternating rounds of
`bench --https --warm-up 20 --duration 10`, in cores of the whole process:

| Process | `baseline` | Now |
| --- | --- | --- |
| Each gateway | 0.36 to 0.46 | 0.31 to 0.39 |
| Simulator | 0.49, 0.53, 0.55 | 0.46, 0.51, 0.51 |
