# Start-up and the first command

**Problem.** On the baseline, the slowest answer in the first 10 s took 268 to 315 ms on an idle 32-core machine, and a
cluster of 4,200 stations took 41 s to start.

## The first command

The benchmark measured its own cold JVM too. It now runs its client against a stub server first, and reports the first
command separately. Warming up against the real cluster would have hidden the replica's cold start. The replica's warm-up and
the client's were added between the same two measurements, so their gains are not separated: together they took the slowest
early answer to 43-55 ms. The baseline's figure includes its cold client.

A warm-up that delays the HTTP port cost 8 s of outage after a power cut of all replicas. A replica now answers as soon as it
can, and only its readiness waits for the warm-up, which is what `up` and a rolling restart observe.

## Start-up

| Change | Measured by itself |
| --- | --- |
| Load TLS keys into a JKS store instead of Netty's default PKCS #12 store | Key derivation took 7.3 s of the simulator's CPU time at 420 stations. On 32 cores it gains no wall time: 4,200 stations took 41 s before and 44 s after |
| G1 instead of ZGC | 4,200 stations start in 30-33 s instead of 44 s. The first run on a new virtual machine takes 51-52 s with either |
| C1 only, for few cores or a tiny grid | 420 stations start in 11.7 s instead of 18.4 s |

What remains is class loading, writing the model and the certificates, and the warm-up itself. A class data archive was not
tried.

## After a power cut of all replicas

Three replicas were killed and launched again 3 s later, with the start-up cache, 420 stations on station links and 150,000 updates a second. They shared 12 cores with the gateways and the simulator, on a busy host.
Times are in seconds from the launch, for three and four launches. The two builds did not alternate, and the host was busier for the second, as its unchanged first phase shows.

| Phase that has ended | With the commit hint | And the faster opening of the log |
| --- | --- | --- |
| The JVM has started, and the stores and the HTTP port are open | 1.49 to 1.72 | 1.85 to 2.40 |
| The log is open, and all peers are connected | 1.85 to 2.30 | 2.07 to 2.83 |
| A leader is elected | 1.95 to 2.43 | 2.17 to 3.00 |
| It has installed its snapshot, replayed its log and begun its term | 2.59 to 2.85 | 2.96 to 3.49 |
| **All stations are fresh** | **2.70, 2.73, 2.96** | **3.10, 3.20, 3.67, 3.70** |

So the target of 3 s is met only with free cores. A launch of the first build under a profiler took 3.27 s. Opening the log searched 8 MiB of zeros for a frame, byte by byte in cold code, and then filled a new segment with 16 syncs. It now skips zeros, and starts with a segment
of 512 KiB, and the second phase took 0.22 to 0.43 s instead of 0.36 to 0.67. The [commit hint](last-known-state.md) lets the replay begin before the election; its own gain was not measured. What remains is CPU time in cold code: about 0.4 s each for the model and the other state.

## A wrong guess

We expected the JDK's TLS engine to be slow until compiled, and moved HTTPS to BoringSSL, which the cluster links already use.
At storm rate it made no measurable difference: p50 4.2 ms and p99 12.1 ms with both, and a first command of 59 ms against
74 ms in one run each. It stays so that a process loads one TLS implementation instead of two.

## One warm-up

The three warm-ups (replica, consensus and HTTP) each ran against stubs of the other layers. They are now one, which sends
requests through the real routes to two replicas with real consensus, and starts [after the recovery](aot-cache.md).
Its effect on a takeover is in [failure detection](failure-detection.md).

## Idle checks

They have since been [deleted](storm-latency.md#warm-ups-each-removed-alone).

At ten times the size and full load from the first second, the leader gave no answer for up to 240 ms. A profile showed the first
checks filling the search caches of the real grid, in cold code. The warm-up cannot do that, because it has its own small grid.
`IdleChecker` checks one random command in each 20 ms tick while no user sends any.

| Tenfold without a ramp-up, alternately on 32 cores | Without | With |
| --- | --- | --- |
| First command, ms | 456, 264, 134 | 110, 43, 44 |
| Failed of 9,100 requests in the first 15 s | 5,704; 1,683; 987 | 1,686; 813; 580 |

The host was short of CPU time, most in the first pair: the virtual cores waited 7% to 89% as long as they ran. On a quiet host,
an earlier commit without idle checks had 0 to 151 failures. So the rows show the direction, and that a cold start at this size needs free cores.
