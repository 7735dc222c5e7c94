# Where a cluster's time goes

Runs used `bench --https` with the whole cluster on an otherwise idle 32-core virtual machine, and async-profiler.

## Roofline of one request

| Stage | Hardware limit | Measured at storm rate |
| --- | --- | --- |
| Commit: a loopback round trip (0.045 ms), six thread wake-ups (0.02 ms each), and two of three syncs on one shared disk (0.26 ms each) | 0.7 ms | 1.2-1.5 ms |
| Decision | 0.06 ms, the mean under continuous load | 0.18 ms |
| HTTP: a round trip and four wake-ups | 0.13 ms | about 0.9 ms |
| Total | 0.9 ms | 2.3-2.9 ms |

With the data on tmpfs, a commit took 1.1 ms instead of 1.7 ms. The rest is spread over system calls and TLS on threads that
were asleep: 48% of the consensus thread's samples are `write`, `read` and `epoll_wait`. Busy-polling would remove the
wake-ups for three cores on each replica. It was not tried, because the target is met without it.

A gateway's 0.4 cores at storm load are also system calls and TLS, for about 8,000 frames a second. Its own code has 12% of the
samples.

## Overload: the collapse was real, and in the client

At 5,000 commands/s on a cold cluster, 1 decision a second was answered, and 99.9% of the requests ended as 503. The client
accepted 100,000 calls, but a connection has 4,096 streams. The others waited in a FIFO queue until they timed out, so the
replicas answered only calls that nobody waited for.

| Change | Offered commands/s | Decisions/s | Failures | Dispatch p99 |
| --- | --- | --- | --- | --- |
| None (8 cores) | 5,000 | 1 | 503 | all failed |
| The leader sheds by queue delay (loaded machine) | 8,000 | 585 | 91% 503 | half failed |
| The client accepts 4,000 calls | 10,000 | 2,804 | 429 | half failed |
| A ramp-up, and a faster checker | 10,000 | 7,376 | 429 | 15% failed |
| Four clients, and cancellations shed last | 10,000 | 6,136 | 99% 429 | 44 ms, none failed |

In the third row, shed cancellations left 2,673 permits outstanding at the busiest stations, and a decision took 0.24 ms instead
of 0.07 ms, so the overload sustained itself. In the last row 72 were outstanding. The rows also differ in collector and free
cores, so they show the trend, not the exact gain of each change.

The failure of 79% of the requests under `--scenario normal,islands,degraded,position_changes`, seen on a saturated machine, did
not recur on eight free cores: p99 48 ms, no failure.

## Smaller changes

| Change | Gain by itself, at ten times the size |
| --- | --- |
| A watermark looks up a permit only if its device is in the target position | 10% of the state thread's samples before, absent after |
| Outstanding permits are read from the state, not the archive | query threads 0.32 to 0.19 cores |
| A Bloom filter on the archive's memtable | the skip list left the profile (3%); the whole lookup stayed at 11-14% |

## From 7,500 to 10,000 decisions/s

In 1.0.0 the leader's state thread saturated at about 7,500 decisions/s, plus the 2,000 cancellations a second that the workload
adds. The check had 39% of its samples, encoding entries 14%, looking up the `requestId` 11%, and waking other threads 5-10%. Only
the check has to be serial.

Each row compares a commit with its parent, alternately on 32 cores, with `bench --https --ramp-up 27 --warm-up 30`.

| Change | Offered commands/s | Decisions/s before | After |
| --- | --- | --- | --- |
| Encode and append on an ordered thread (0ef1230) | 10,000 | 7,073; 8,041; 8,652 | 9,652; 10,039; 10,095 |
| Look up the keys of queued requests on another thread (f564a35) | 10,000 | 9,128; 9,478; 9,777 | 10,094; 9,917; 10,094 |
| Read a retry's first reply there too, and encode responses to followers on the encoder thread (8f8538e) | 13,000 | 9,698; 8,033; 9,470 | 12,242; 9,728; 11,193 |

The rows ran on different virtual machines. In the last one the host was busier during the parent's runs, which overstates the gain.

- A lookup that the state thread waits for would add two thread hand-offs to every request. The prefetch is therefore optional:
  the state thread repeats a lookup that has not finished. On a machine without a free core it gains nothing.
- A failure to encode used to drop one input. It now stops the replica, as a failure to encode the same records for the archive
  always did.
- We considered a client that does not retry while the leader answers other requests. We kept its 50 ms rule and made a retry
  cheap instead, which also helps with clients that we did not write.
- Applying each entry twice costs 4% of the thread, and decoding telemetry 2-4% at this size. Neither was changed.

The archive's compaction took 0.5 to 0.9 cores in these runs; see [archive](archive.md#compaction).

## Against the baseline

The tenfold and capacity rows were later repeated on 9fe8198 and 9e68a24; see [jvm-options](jvm-options.md). Beside the baseline, tenfold load had
p99 8.0, 9.0 and 7.7 ms and at most 173 ms after a cold start, and the capacity run had p99 26, 11 and 12 ms.

The 32-core rows of docs/performance.md ran on 8e75c2b, except the storm and tenfold rows, which ran on 4fb4dd1. That commit limits the
compiler threads of a local cluster. On 8e75c2b the storm had p99 6.1, 7.0 and 6.2 ms (baseline 7.8, 8.2, 7.5) and 765-832 MiB. The
fault and component rows ran on e378381, as did the first command and the change delay on 8 cores.

Tenfold load on 8e75c2b, on another machine, had p99 11, 8.4 and 14 ms (baseline 59 and 28, and 49 and 431 on a busy host). In its first
20 s, 3-5% of the answers took over 250 ms, up to 1.1 s. We do not know how much of the better start of 4fb4dd1 is due to the
machine. One capacity run on 4fb4dd1 gave 10,105 decisions/s at p99 10 ms.

In steady state the leader now uses 0.5-0.7 cores at storm load, against 0.7-1.1. Short runs, start-up included, still used 25% more
CPU time than the baseline's.

**The exact search lengthens the blackout's tail.** Alternately for 30 s, 1.0.0 had p99 7.6, 6.8 and 7.8 ms and p99.9 10 to 13. Commit e9cdfd1
had p99 9.4, 10.5 and 15.5 (the last on a busy host) and p99.9 25 to 31. We replayed one run's 8,087 decisions on both versions. Their p99 is
equal, but a few closings in dead stations with other permits take twice as long: 3 to 6 ms, and up to 20 ms on cold code. We kept the search,
because the target is 25 ms.

The profile of a check on the French grid is flat: explaining a refusal has 24%, the rules 32% and conflicts 17%. We found no single change
that would move its median of 10 us.
