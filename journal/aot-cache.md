# Recovery after a restart of all replicas

**Problem.** After a power loss of all replicas, service resumed 6.6 to 8.8 s after the launch, against a limit of 5 s. The
disk holds under 100 MB to read, so the roofline is a few hundred milliseconds. The rest is CPU time in a cold JVM.

Unless stated otherwise, three replicas shared 8 cores of a virtual machine whose other 24 cores were busy. Identical runs
differed by up to 20%.

## Start-up

From the launch until a leader has applied its log, with 420 stations and no gateway. Each number is one run.

| Variant | Seconds | CPU seconds of a replica; of these C2 |
| --- | --- | --- |
| Warm-up beside the recovery, as before | 9.1 | 23.7; 10.9 |
| Only the AOT cache | 8.4 | 21.9; 10.3 |
| Only the warm-up moved behind the recovery | 7.7 | 19.8; 11.8 |
| **Both** | 3.8, 4.0, 4.1, 4.3, 4.7 | 9.6-11.8; 5.0-6.6 |
| Both, without the cached method profiles | 4.4 | 11.0; 6.5 |
| Both, default compilation thresholds | 3.2 | 7.9; 4.0 |
| Both, C1 only | 2.3 | 4.0; 0 |
| Both, compiler threads at nice 10 and 19 | 4.1, 4.4 and 4.1, 5.4 | 10.3-14.1 |
| Both, less inlining (`InlineSmallCode=500`, `FreqInlineSize=70`) | 3.7, 3.8 | 8.7; 2.9 |
| **Both, two compiler threads** | 3.2, 3.3 | 7.6-7.9; 2.8 |

We guessed that class loading dominated. Compilation does, and JDK 25 caches no compiled code, so the cache helps only once
the warm-up is out of the way. A lower priority starves C1 too. The thresholds and the inlining stay, because they serve
the steady state. Only a loopback cluster [limits its compiler threads](recovery.md#a-failed-fault-check-after-the-faster-start).

## Replay

With a full snapshot interval of 64 MiB, the same start took 5.0 and 5.9 s. The state thread spent 2.4 s on the replay, 62% of it
in decoding. A snapshot is now due after 12 MiB, or eight times its own size, which leaves the tenfold grid's interval unchanged.
That bounds the replay at a fifth; the gain was not measured by itself.

The replay was also one task of the state loop. Gateways disconnected meanwhile, and at 4,200 stations the watchdog once stopped
the leader. It now yields after 64 entries.

## Result

| Launch until all stations are fresh, under load | Before, s | After, s |
| --- | --- | --- |
| `FailoverBenchmark --fault KILL_ALL_REPLICAS`, the whole cluster on 8 cores | 8.9, 9.2, 14.4, with the cache alone | 3.8, 4.5, 4.8 |
| Power loss of five replicas with 4 cores each, at three sites | 6.6, 8.8 | 3.8, 4.4, 5.0 |

The leader now reports that it is ready during its warm-up. It decides every request anyway, and a load balancer would
otherwise have no replica to use.

**The fault check fails on 8 cores**, before and after, with `--kinds KILL_CLUSTER` and nine JVMs. Its clock starts when all HTTP ports
are open, which now happens about 7 s earlier. It reported no other violation.

| From the open ports, s | A permit | One replica ready, with all stations fresh |
| --- | --- | --- |
| Before, 3 faults | 5.6-7.0 | 8.7-14.5 |
| After, 5 faults | 5.0-10.8 | 8.0-13.2 |

In three of the five, the leader needed 5 to 6 s after its election to load and replay its state, against 2 s before. We suspect that
the clients' retries on the open port compete with that work, but did not profile it. Opening the port after the snapshot is loaded
was not tried.

**Open.** The slack is small on slow hosts. Every start also verifies the whole archive, which took 70 ms for 17,000
decisions in one profile and is linear, so an archive of several 100,000 decisions would miss the limit again.

## The cache

- A JVM writes the cache only from a training run that exits, so a service starts one in the background: a whole small cluster
  in one process, with a storm and a change of leader. Creating the file takes 25 s and 68 s of CPU time.
- The launcher names the file by a checksum of the runtime and the jars, and does not rely on the JVM to reject a stale one.
- `-XX:+VerifySharedSpaces` ignored an empty or truncated file and four of five overwritten pages. For a page in the heap
  region, the JVM exited. The launcher therefore compares a `cksum` itself.
- `up`, `bench` and `demo` do not use the cache. Creating it would cost more than one start saves.

## Toward 3 s

Five replicas with 4 cores each were killed under the storm. Figures are seconds from the launch until all stations are fresh.

| Variant | Small archive | Archive of 37 MB |
| --- | --- | --- |
| 1.0.0, on other hosts at the same time | 3.0, 3.4, 3.5, 3.8 | 3.9, 4.0, 4.1, 4.3, 5.9, 6.6 |
| Stores, TLS and model loaded one after the other | 3.4, 3.6 | 3.8, 4.3, 4.3 |
| **Loaded in parallel**, alternating with the previous row | 3.7, 3.7 | 3.5, 3.7, 3.8 |
| Parallel, and only: no `AlwaysPreTouch`; no `AOTReplayTraining`; two compiler threads; default thresholds; C1 only | 3.4; 3.9; 3.7; 3.9; 3.1 | |

The target is missed. The JVM takes up to 1 s to reach `main`, the election waits for the fourth replica, and the profile of loading the model
is flat. Gateways also closed all connections after 3 s without a leader, in one trial just as the leader appeared. The second column has
the fix for that, which was not measured alone.

The training run has its simulated field in a child process, so that the cache covers the station drivers but holds no simulator.

The cache has since [lost its method profiles](answer-time.md), which slowed the first compiler tier.
