# Concurrent checks

## Problem

In the large restoration, the leader's state thread was 66 to 86% busy. Three quarters of that repeated checks that a worker had already made, because [hints](two-tiers.md) spared it only the searches
for proofs. One decision blocked it for up to 170 ms, and 550 ms in the large reclosing. [Delegated refusals](parallel-refusals.md) held the log for up to 2 s. Requests failed without any fault.

## Options

| Option | Why not |
| --- | --- |
| Validate a worker's reads | Not built. The contraction hides reads, and the longest checks read most of the grid, in which 600 permits change each second. An earlier prototype aborted a third of the checks over 10 ms, and needed locks and 720 trusted lines |
| Apply a predicted permit, and let a worker confirm it on its exact predecessor | Not built. The log would wait for the longest check, and a wrong prediction would have to undo telemetry |
| Log a reservation, check on its version, and log the verdict | Not built. It is the chosen design with two entries, and a new state of permits in every table, event and snapshot |
| **Count unlogged commands as outstanding permits, and log each decision with the version of its check** | Chosen |

The kernel already proves that a command endangers no outstanding permit. So a check needs no protection from later commands: they take it into account. And no distant
change invalidates it, because it takes effect at its own version. For the field that is what happened before, when telemetry waited in the socket while the state thread checked.
The [safety argument](../docs/safety.md#concurrent-checks) has the conditions. The kernel lost its reuse of another thread's check, and gained one callback.

## Details that the obvious version gets wrong

- **A command that is about to be refused must not be pending.** An earthing switch that may close on a live busbar would make every other check long, or refuse it. So a command first passes its own rules
  alone, and then runs them again from the `ProofCache`. A dispatch has passed them before, and skips that.
- **No refusal may depend on a pending command,** which has no id and may never be logged. A refused check is repeated without them. If it then passes, it waits for them.
- **A pending command is not a cancelled permit,** as we first argued: it has not passed its own conflict check. A second reader found a wrong dispatch. Two openings in the last parallel path were checked together, and the
  second passed because a permit "already" violated its rule with the first, which was then refused. The kernel now reports each violation that it has proven, and each must also be proven without pending commands.
  Blocking every such approval would have sent most overrides to the state thread under load. The random history, which had only shown approved commands to later checks, now also finds this.
- **Pairs are not enough.** Three checks could each count one other, in a cycle. Validation therefore demands one order.
- **The state drops what no permit needs.** It keeps a trip only after the oldest dispatched disconnector, so a dispatch that is logged late could lack one. A snapshot kept only the retained readings of outstanding permits,
  and now also those of the last 16,384 entries.
- **A verdict on a tagged device has no reasons and no approval.** The random history found that removing the tag during the check then threw an exception. The tag is now part of the recorded input.
- **A flood for one device bypassed the queue's limits** while its requests waited for each other. Each user now has at most four waiting, and the rest stay in the fair queue.

## Measurements

`scripts/hard-traffic large restoration --seed 7301 --warm-up 12 --duration 15` on an idle AMD EPYC machine with 32 cores, alternately. Times are in ms; a failed request counts as 10 s.

| Version | p50 | p99 | Maximum | Failed, of about 13,600 | Undecided | State thread busy, % | CPU s of all replicas |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before (31c5095b) | 39; 12; 23 | failed; 218; failed | failed; 637; failed | 945; 0; 392 | 1; 1; 3 | 64; 71; 45 | 155; 127; 153 |
| Concurrent checks | 5.1; 5.0; 4.8 | 38; 41; 37 | 273; 226; 271 | 0; 0; 0 | 1; 0; 2 | 31; 29; 31 | 171; 151; 158 |

The leader changed during all three runs before, and in none after.

Single runs of other cases, with `--seed 7302 --warm-up 12 --duration 13`. The later commit also has cheaper searches, shorter collector pauses, the owner path and the first two [changes for overload](#overload), so no gain is isolated.
The machine was saturated: the state thread waited for a core for 15 to 38% of the time, and the host withheld up to 378 CPU seconds of a run (*wait*).

| Case | Commit | Operators: p50; p99; maximum of the answered | Failed; undecided | Burst: p50; maximum | Failed, of 6,000 | Elections | Wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| shedding | 851417b8 | 26; 195; 435 | 0; 0 | 1,067; failed | 795 | 0 | 378 |
| | 6d1a1f21 | 9.2; 65; 151 | 0; 0 | 37; **596**, in the second burst 69 | 0 | 0 | 102 |
| mixed | 851417b8 | 50; 363; 1,172 | 515; 115 | failed | 4,513 | 0 | 114 |
| | 6d1a1f21 | 10; 466; 1,386 | **296**; 0 | failed | **3,239** | 1 | 14 |
| silence | 851417b8 | 64; 8,364; 10,019 | 3,967; 171 | | | 0 | 2 |
| | 6d1a1f21 | 8.1; 374; **856** | 0; 0 | | | 1 | 5 |

## Roofline

`scripts/benchmark io.interlock.benchmarks.state.CheckTimings 4200 1 0 1 6 8 0 8 6` decides 20,000 random commands beside 10,000 permits and 5,000 holds, without trips or silent stations. It is thread CPU time on a busy machine, in us.

| Contexts that take turns | Unlogged checks | Check | State thread | Repeated |
| --- | --- | --- | --- | --- |
| 1 | 0 | 170; 188 | 13 | 0 |
| 1 | 6 | 178 | 14 | 2 |
| 8 | 0 | 248 | 16 | 0 |
| 8 | 6 | 313; 273 | 25; 22 | 0 |

Pending commands cost little. Each context must follow every change, which adds about half with eight. The state thread could log 40,000 such decisions a second, before admission and replies.

In the cluster's restoration, the workers use 1.5 to 1.75 cores for 900 requests a second: **1.8 ms each,** with a median of 0.6. The limit of an answer is 1.5 to 2.0 ms of round trips and sync, plus that median; the measured
median is 5.0, and that of an empty entry 3.4. A mixed burst at that mean needs 5.4 cores beside the 1.7 of the operators, or all of an 8-core replica, and each follower as much again to verify it.
**So the mixed burst is bound by the mean cost of a check,** and three replicas with their load do not fit into 32 cores during it.

## Overload

One run on a starved machine showed what feeds an overload. None of these changes was timed alone.

| Finding | Change |
| --- | --- |
| Late telemetry changes sections. Dispatches that were refused for it took 23% of the workers' time, mostly for conflicts | They check only their own rules |
| Urgent requests waited until their deadline of 2 s | Their wait is bounded by 1 s, that of a plain opening by 200 ms in a lasting overload, and their long checks by 64. No check starts after its deadline |
| Behind one user's burst, a stall of 25 ms shed the requests of everyone (by reading) | A user with at most eight waiting requests is exempt |
| A burst started all workers of both followers (by reading) | Verification uses at most half of them |

## What stands in the way

[Later work](replica-cpu-time.md) addressed items 2, 4 and 5.

1. **Single checks of 100 to 400 ms** are the slowest answers of the restoration and the mass silence. They no longer delay other requests. A conflict refusal beside a pending command is checked twice; its witness could show that it needs none.
2. **The first burst of a process is slow** (596 ms against 69), while the compiler uses over a core. We suspect code that the warm-up does not reach: it never has more than one pending command, or a full queue.
3. **A mass silence costs every context** about 100 ms for its permit index, and the state thread 52 ms, if 2,100 stations turn stale in one entry (`StallTimings`). Staleness is still stored by point, and no index is shared.
4. **Each context contracts the stations of all pending commands again for each check,** and a verifier moves between two versions for each decision. Logging only the net change of a move would save both.
5. **The state thread still checks holds and portable earths** (0.8 and about 5 ms), on a borrowed context. A hold's baseline, the circuit of an order's close and the search for trips upstream of an order also run there, without a limit.
6. A request whose client has closed its connection is still decided, until its deadline.
7. The large `hot` case has not run with this design. [Later runs](time-breakdown.md#after-the-concurrent-checks) have the others.
