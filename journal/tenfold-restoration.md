# The tenfold restoration on separate machines

**Problem.** Version 3.0.0 had run this load only on one shared machine. On the hosts of [scale](../docs/scale.md) it had a p50 of 23 ms,
and 1.1% of the requests failed. The target is a p99 of 25 ms and a maximum of 250 ms for an hour. **It is still missed.**

## Causes

The state thread's profile was flat: conflicts 31%, the command's own rules 16%, telemetry 13%. It hid the cause, because the timeout of
150 ms ends a long search. A replay of the run's 117,767 decisions without that timeout showed that 137 requests took over a million steps each,
and two thirds of all CPU time. The work gate's tenfold trace has only 2,678 requests, and none above 62,000 steps.

Most of the 137 closed a disconnector. The exposure "a side without a live sensor gains an earth" has no bounded region in a
blackout, so every outstanding permit became a candidate. Each one in a silent station then needed a proof of about 45,000 steps.

## Each change alone

| Change | Measured | Kept |
| --- | --- | --- |
| That exposure, and the one without a source, require both sides to lack the feature (`Extent.BOTH_LACKING`) | Replay: mean steps 3,656 to 1,853; requests over a million steps 137 to 21. Two figures of the work gate rose, by 1 and 26 steps | yes |
| After a timeout, the last attempt of a request that is not urgent ends at 160,000 steps | Before it, 28 of 35 attempts over 50 ms were last attempts, up to 414 ms. With both changes, the longest attempt of five runs took 102 to 264 ms. Undecided refusals fell from 0.09-0.16% to 0.01-0.05%. Not measured alone | yes |
| A failed optional search for a permit's support is short the next time (`UndecidedPermitCache`) | Replay: mean steps 1,853 to 1,801; permitted openings over 5,000 steps 23,866 to 20,557 | yes |
| A heap reserve for a second large model | After an activation, 1.15 GB stayed live, above the marking threshold of 1.12 GB. That threshold is now 1.38 GB. It costs 0.5 GB of memory; the gain was not measured | yes |
| An activation skips unchanged readings | Setting readings had taken about 12 of 100 ms. Not measured alone | yes |
| `MaxTenuringThreshold=0` | Pauses of 6-8 ms instead of 7-8, and no better latency | no |
| Offloading from a mean attempt of 0.2 ms instead of 0.4 | See the fifth and sixth runs below | no; the policy offloads before saturation instead |

The limit on the last attempt has a price. It can refuse as undecided a request whose search had nearly ended at the timeout.

## The hosts decide more than the changes

Each run measured 85 to 120 s with seed 501 and a model activation. All but the last ran async-profiler. Steal is the leader's, in cores.

| Build | Steal | p50, ms | Failed, % |
| --- | --- | --- | --- |
| 3.0.0 | 0.3 | 23 | 1.1 |
| 854e45bd | 0.2 | 17 | 0.6, before the activation |
| With the exposure, the limit, the heap reserve and the skipped readings | 0.6 | 16 | 2.4 |
| With the cache too, and `MaxTenuringThreshold=0` | 0.8 | 22 | 2.0 |
| With reused checks (8e254395) and the default tenuring; offloading from 0.2 ms | 0.03 | 14 | 0.2, all at the activation |
| The same from 0.4 ms | 1.7 | 27 | 1.9 |
| From 0.2 ms, with a leader kill; the one follower lost 4 cores | 2.0 | 35 | 4.0 |

So these runs show no gain of any single change. They do show that the threshold of 0.4 ms regulated itself: a saturated leader offloaded
40% of its requests, which kept the mean at 0.43 ms. From 0.2 ms it offloaded 70%. For the hour we selected the four of twelve hosts with the least steal.

## The hour

A fault in our script killed the new leader too, 19 s after the first kill. The first replica had restarted 9 s earlier, and was still
recovering. It became the leader 8 s later with cold code, single attempts took up to 1,050 ms, and requests failed for 15 s.

| Period, on 025cefeb | Requests | p50, ms | p99, ms | Over 250 ms, failures included | Failed |
| --- | --- | --- | --- | --- | --- |
| The whole hour | 3,401,368 | 11 | 108 | 15,733 | 11,502 |
| The minute of the proposal and activation | 56,520 | 15 | 223 | 517 | 440 |
| The first kill, 19 s | 18,042 | 30 | failed | 746 | 365 |
| The second kill, 41 s | 34,058 | 45 | failed | 10,914 | about 9,790 |
| The rest | 3,292,748 | 11 | 77 | 3,556 | 914 |

Only the kills caused elections, and no replica found a mismatch. 0.013% of the decisions were undecided. 3.2% of the emergency openings were blocked, one for 336 s.
A replica used 3.5 GiB of memory and 7.1 GiB of disk.

Three runs of 80 s on c9d2e1ab, on other hosts and with seeds 9302 to 9304, each had one kill. They had a p50 of 21, 17 and 17 ms, and 1.4, 1.7 and 2.2% failed,
mostly in the 3 s after the kill. No dispatch or emergency opening failed, but they took up to 1.4 s. The third run also had an election after a silent leader.

## Accidents

The simulator attributed seven accidents of the hour, and one of the short runs, to a trip or reclosure after the dispatch. **One more failed the hour's run:** a
`DISCONNECTOR_UNDER_LOAD` in a breaker-and-a-half station. The archive shows this sequence:

| Seconds | Event |
| --- | --- |
| 0 | The close of disconnector D1C.Q2 is dispatched. Its bypass leads through the breakers D1B, D3A and D3B |
| 0.5 to 1.9 | Opening D1B is refused three times, because it would remove that bypass |
| 2.3 | D3A and D3B trip, which removes the bypass |
| 2.5 | Opening D1B is dispatched, because no bypass is left to remove |
| 3.3 to 5.3 | D3A and D3B reclose, trip and reclose. The open D1B keeps that from restoring the bypass |
| 5.9 | The disconnector closes under load |

By our reading, each decision follows the rules, which count only a violation that a command adds, and do not anticipate a reclosure. But without the permitted
opening, the bypass would have been back in time. Undoing the trips does not remove the accident, so the benchmark counts it. Preventing it needs a rule
that protects a tripped bypass while its disconnector travels. We changed neither the rules nor the benchmark.

## Roofline and next bottlenecks

**These hosts leave almost no room for the p99.** At 420 stations, an empty entry already has a p99 of 11 to 35 ms.

**The state thread.** In the first half hour, an attempt took 0.32 ms on average, a third of the thread's time. 1.2% took over 2.5 ms, and 0.2% over 10 ms.
The latter include collector pauses, of which there were six a second, of 6.6 ms on average. Openings now dominate the replay's tail. An ISSUED close
without a support for `UNSYNCHRONIZED_PARALLEL` is a candidate for every opening that may split a network, anywhere in the grid, at up to 55,000 steps each.
The rules allow leaving such a conflict to the permit's dispatch once a known change has broken its proof. We did not build that.

**An activation** holds the state thread for 100 to 145 ms. Retained readings, readings, permits, tags and the supervision tables take 15 to 20 ms each, and the
next check rebuilds the permit index in 30 to 40 ms. The committed state and then the workers repeat that migration, so the leader has no worker while
it drains its backlog. No single step is worth optimizing. The rehearsal's result would have to follow the log, and replace the tables at the approval.

**A takeover** took 59 and 122 ms from the election to leading. The new leader copies the committed state in that time, and then builds its permit index.
For the next 3 s the optimizing compiler takes two cores, against a third of one later. Followers probably leave the leader's code paths cold.

## Smaller grids

The French grid, imported without an overlay, ran in a cluster without a change. A replica used about 1 GiB. The replicas with 2 cores were pinned to two of eight, and their
memory was measured, not limited. One of their warm-ups had answers of up to 472 ms. One blackout run had an election before its measurement, because its leader was silent.
