# Overload

[Concurrent checks](concurrent-checks.md#overload) has the changes of 5.0.0.

## Problem

One account may carry the whole legitimate load, so a per-user rate limit would be either useless or wrong. Yet a flooding
user must not delay the others.

## Design

The limits are on pending requests instead of rates, and the leader serves users round-robin. At most 512 entries are
uncommitted, so that a backlog stays in the fair queue, where a later request can pass it. In `ReplicaServiceTest`, another
user's command and the flooder's own breaker opening are both answered before 100 of 2,048 earlier requests.

## What the first version got wrong

It had only count limits and the 2 s deadline. At 1,000 commands/s on a saturated machine, 160 of 9,100 failures were 429 and
most of the others 503. The cause was not isolated. Two candidates were changed together, so their separate gains are unknown:

- The queue's length was bounded, but not its delay. A request that waited 200 ms behind a backlog is now shed.
- Followers verified every decision, which costs as much as deciding. A follower that falls 1 s behind answers 503.
  Verification now gets a quarter of the state thread's time.

Afterwards, at 2,000 commands/s (about twice what the machine could decide at the time), every failure was a 429, no dispatch
failed, and followers verified 32% of the decisions. Client latency was still seconds (p50 2.7 s, retries included): the leader
shed 4,900 attempts/s, so the clients' retries more than tripled the offered load.

A fault run found that one check on a mostly stale grid took 290 ms, and that telemetry waited behind such checks, so the grid
stayed stale. After a pass of more than 25 ms, requests now pause for half as long, at most 100 ms. Its gain was not measured.

The router never resends on a timer, for the same reason. A forwarded request that is lost while the leader stays the same
therefore waits for the client's retry or its deadline.

## The delay limit in a real cluster

`QueueDelayLimit` lowers the 200 ms to 25 ms once a backlog has lasted 1 s. Its first measurement was an overloaded
[tenfold restoration](../docs/scale.md#large-grids) on b2f00cc3, with the client's retries. **The limit did not hold.** Of 22,714 failures,
2,751 were 503, and 205 of 7,282 dispatches and 192 of 7,094 emergency requests failed, although the limit exempts them.

The leader tested a request's wait only at its user's turn, and shedding it used up that turn. With 40 users and decisions of
2 ms, a user could send more than one request in each round. That backlog grew until the 2 s timeout. Each pass now first sheds
the delayed requests of all users, and nobody loses a turn (800b5fbd).

At 8,000 commands/s on 420 stations, about twice the capacity, three runs with that change decided 3,118, 4,803 and 3,290 requests a
second. Over 99.5% of the failures were 429, and no dispatch failed. Dispatches had a median of 22 to 32 ms, but **a p99 of 325 to 770 ms**,
and once took 7.4 s. We did not isolate that tail. In the first run, the hypervisor took up to 27% of the load generator's CPU time.

The tenfold restoration on c6d53cb6, with three replicas and other evaluator changes, had no 503, and none of its 11,847 dispatches and
9,525 emergency requests failed. Their p99 was still 1.6 and 1.3 s. One probable cause: an urgent request passes only its own user's requests.

## Urgent requests pass other users

That cause was real, and there were two more. An override, which an emergency opening may need, was shed like any request: 57% of them
failed. And at 8,000 commands/s the openings alone overloaded the leader, and 20 of 218 dispatches failed behind them.

`RequestPriority` now has three levels. Strict priority would give the thread to a user who floods it with openings, so `FairQueue` lets
a user take 8 turns in advance for each level. In the long run a user still has one share.

| Overloaded tenfold restoration | p99 of dispatches and emergency requests | Failed overrides |
| --- | --- | --- |
| Before (a4b55284) | 1,264 and 1,353 ms | 694 of 1,219 |
| After, with [offloading](two-tiers.md#workers-search-first-while-the-state-thread-is-busy) and a newer prover (daeb5eea) | 51 to 243 ms in 16 of 19 intervals of 5 s | 0 of 2,002 |

At 8,000 commands/s no dispatch failed in three runs, and their p99 was 32 to 56 ms.

The other three intervals had 1,150 ms at a model activation, and 1,968 and 466 ms after a leader kill. A new leader is several times slower at first, so that the urgent requests
alone overloaded it. Its compiler was busy, and conflicts had twice their usual share. A replay showed only a fifth more steps with a new
permit index, so we suspect the compiler: a follower never runs attempts with hints.

## A collapse through the second tier

With the lower first limit, one run fell to as few as 120 attempts a second, and did not recover. Hard requests arrived faster than the
workers served them. At its timeout each made a last attempt of 40,000 steps, in a task of its own, and commits took up to 1.1 s on average.
We infer that telemetry waited as long, so that stations turned stale, which makes every request hard.

All attempts now run in the sequencer's passes, which yield after 1 ms, and a request that is not urgent gets 429 if 16 others wait for a
worker. In the next overloaded run, the mean commit time stayed under 14 ms. The two changes were not measured apart.

Shedding a delayed request without looking up its key would save 6% of an overloaded state thread. We tried that in b5ac6570, and reverted it:
a retry must get its logged decision wherever that is affordable.
