# Recovery from bad disks

**Problem.** Raft assumes that a disk remembers. In prototypes, three libraries each lost about 1,200 acknowledged entries when a
member returned with an empty or old disk.

**One rule for votes and acknowledgements.** A quorum is a majority without suspect replicas, or a majority plus one of any kind.
The second shares two voters with every majority, so one bad disk hides nothing. There is no separate recovery mode.

Two simpler designs were rejected on paper:

- A suspect replica asks a recovery quorum for their last indexes and catches up to the highest. An acknowledgement from its previous
  life can still complete a commit after they have answered.
- A recovery quorum elects the leader, and then a majority commits. A paused candidate can hold a forgotten vote for a later term.

**What the seeded simulation found.** All three were failures of liveness.

| Seeds failing | Cause | Fix |
| --- | --- | --- |
| 3 of 100 | A replacement was promoted before the old voter was removed. Losing the new disk then left two dead voters of four | Remove first. The promotion then needed a majority of the previous voters too, [until that stopped clusters](membership-changes.md) |
| 7 of 1,500 | After a restart the last configuration looks uncommitted, so an old promotion demanded the previous voters again | The configuration was repeated after a promotion and in each term |
| 1 of 1,500 | Compaction overtook each snapshot transfer | The leader keeps up to 200,000 entries or 128 MiB for a connected follower |

After the fixes 6,000 seeds passed, and 600 more with members being removed and added.

**Planted bugs**, and the failures among 201 random runs: no suspect state, 4; follower acknowledges before its sync, 5; leader counts
itself before its sync, 4. Scripted tests caught these too. Voting before the sync went undetected, so
`FailoverTest.electsNoLeaderBeforeBothVotesAreDurable` was added.

**Cost.** With one of three replicas down, restarting another stops service until the third returns. The survivors cannot tell this
from the case in which the restarted one has forgotten a later leader.

## A failed fault check after the faster start

With the AOT cache and the single warm-up, the HTTP port opened about 7 s earlier, on colder code. All four `KILL_CLUSTER` faults
of the next check missed the 5 s that count from that moment: 5.0 to 6.3 s. Logs and CPU times of each thread showed five causes.

| Cause | Change |
| --- | --- |
| IEC 104 stations became fresh 0.7 s after the others, because the leader waited for a stream that had ended with its gateway | It waits only if a fresh reading or a dispatched command depends on that stream |
| The warm-up started while stations were still arriving | It starts once their count has stopped rising. The catalog is encoded during the replay |
| Only the leader was ready during the warm-up, which left a load balancer one replica for 4 s | After an outage all replicas are ready, as they were in 1.0.0. Otherwise none is, not even the leader |
| Cold checks on the still unknown grid took 50 to 430 ms each, and held up telemetry for over 1 s | A slow pass in the first 2 s after a jump of log time suspends requests for 750 ms |
| Optimizing compilers used 15 of 24 cores, because each of seven JVMs sized its pool for the whole machine | A cluster on one machine divides the cores among its services |

`scripts/fault-check --kinds KILL_CLUSTER` on 24 cores, one run each, with the changes added in order. The first run shared the machine
with more other work.

| Changes | Faults | Median / longest recovery, s |
| --- | --- | --- |
| The first three, whose separate gains were not measured | 5 | 5.4 / 7.1 |
| The suspension | 3 | 4.2 / 4.6 |
| The compiler threads | 5 | 3.1 / 3.8 |

The price of the suspension: it can repeat three times in those 2 s, and it delays openings too. Exempting them would undo it,
because every other command on an unknown device is refused without a search. Opening the HTTP port later would also have passed
the check, but only by moving its clock.

## A second failed check

The suspension depended only on the age of the term. In the check of 9000507 it ran three times, twice with 414 or more of 420
stations fresh, and the first permit took 5.8 s. It now ends once 90% of the stations are fresh. The scripted test of that case
answers within 250 ms instead of 750 ms. The usual recovery has one suspension, and did not change:

| `--faults 5 --kinds KILL_CLUSTER`, alternately | Median / longest recovery, s |
| --- | --- |
| Before | **7.8 / 10.6** (a); 3.4 / 3.7; 3.5 / 4.1 |
| After | 3.8 / **5.1** (a); 3.6 / 3.7; 3.6 / 3.7 |

(a) These two runs failed. Their virtual processors waited 1,336 and 33 s for the host, against under 2 s in the others. Seven cold
JVMs on one machine meet the 5 s only with free cores.

## A third failed check

On bf7d8ae, all stations were fresh only after 5.09 s in one of four cluster kills. The gains of these changes were not measured separately.

| Cause | Change |
| --- | --- |
| The replay took 2.3 s instead of 0.8 s. It included two model updates, each of which stalled it for about 0.5 s | A snapshot follows 1 s after each activation. We first blamed the replay's size and halved the snapshot interval, then reverted that |
| The last stations took another 0.7 to 1.1 s in all four kills. We infer that they used IEC 104 and had a dispatched command, so that the leader waited for their old stream | It stops waiting once both gateways have reported a new stream |
| The leader waited 100 ms for a [bound on log time](log-time.md) that no restarted peer has | A process that never had a bound does not wait |

## No more suspensions

They held up emergency openings, so they are gone. A pass that takes over 1 ms now starts the next one from a timer and not from a queued task,
so that the loop polls its sockets in between. The effect of this change alone on a recovery was not measured.

Slow checks on an unknown grid remain the problem. When all stations restarted and stayed down for 1.5 s, on
[three sites](separate-machines.md#three-sites-with-200) under the storm:

| Evaluator | Slowest answer of each trial, ms |
| --- | --- |
| 1.0.0, with suspensions | 47, 53, 59, 59, 69, 75, 81, 94, 110, 137 |
| With retained readings, which took 80% of the state thread's samples | 95, 125, 173, 212, 213, 287, 348, 467, 531, 1,106 |
| The first version of the kernel, in JVMs 1 to 2 minutes old | 89, 109, 196, 229, 318; under a profiler 78, 391, 528 |

## A fourth failed check: all stations on IEC 104

`scripts/fault-check --iec104-percent 100 --kinds KILL_CLUSTER` took 7 to 12 s on a shared machine. Logs and async-profiler showed the
causes below. Only the last change was timed by itself.

| Cause | Change |
| --- | --- |
| A restarted gateway sends 28 frames of setups before its readings. While throttled, it got one socket read for each cold check of 50 to 400 ms. After 3 s without a commit it reconnected and sent them again | It is credited half of the time by which other work delays the end of its throttling, at most 50 ms. The thread never idles while a request waits |
| The AOT training had no stations and no replay | It has a simulator in a child process, and restarts the leader |
| The snapshot, now with setups and point histories, was restored twice, for 0.3 to 0.5 s of CPU time | The preloaded state is installed. A snapshot follows new setups |
| The warm-up started 2 s after the quorum, before any station was fresh | It first waits up to 3 s for one |
| Compilers used 23 of the leader's first 34 CPU seconds, 19 of them in C2 | Less inlining, and a loopback cluster gives its compilers half of the cores |

On an idle machine with 32 cores, alternately, three kills in each run, with all other changes:

| Compiler threads of each JVM | Median / longest recovery, s | Kills over 5 s |
| --- | --- | --- |
| 4 | 5.10 / 6.26; 5.07 / 5.18; 5.04 / 5.18 | 6 of 9 |
| **2** | 4.68 / 5.02; 4.76 / 4.96; 4.24 / 4.95 | 1 of 9 |

The cost of two threads in a storm was not measured. Trials of other options at load averages of 46 to 82 were inconclusive: the same
options took under 5 s and 11.1 s. Default compilation thresholds never exceeded 6.9 s in three kills, and C1 alone took 5.2 s.

**Open.** This leaves no slack, and the target of 3 s from the launch is missed. In four kills, 80% of the stations were fresh within 0.6 s of
the first, and the rest needed about 2 s more. We infer that these have the awkward RTU behaviors, which the check now includes by default. No
interrogation starts before the leader has sent the catalog, and `StationDialer` then waits up to one interrogation interval to spread the
polls. Interrogating before the catalog would overlap that time with the replicas' start; it was not tried.

## Closed gateway connections

If the leader's gateway connections close, it logs the loss at once, and stations are unknown until the handover. It cannot tell this case
from dead gateways, whose stations are unreachable. Two designs were rejected on paper:

- Delaying the entry until the followers report their contact would permit commands on unreachable stations meanwhile.
- Handing over without the entry has the same effect, because a new leader keeps the logged links of gateways that never reach it.

A safe design must hold all requests but openings until a follower proves a contact after the close. It was not built.

## The start of a replica

A suspect replica chooses a random boot nonce, and the leader appends that nonce to the log. The replica stops being suspect when that
entry [is committed in its log](takeover-under-load.md#a-follower-that-has-just-restarted). Until its warm-up ends, it waits 1.6 times `leaderTimeoutMs` for a silent leader.
