# Known bug 21: The rolling upgrade from 2.0.0 fails its check

**Found by** `scripts/upgrade-check 8ea9b08`, gateways first: 159 of 20,527 requests failed under saturated leaders of 2.0.0. See [the format level](../format-level.md).

**Open: reproduced in one run, on a busy host.** Each row is one run on a 32-core AMD EPYC virtual machine, without the audits and restores. All but the last include the fixes of
[the island proofs](upgrade-check-island-proofs.md), [the trip search](fault-check-trip-search.md) and [the lists of times](journal-rate-limit.md).

| From | Order | Status 429, probes included | Late, of about 20,400 | Slowest, ms | Seconds for which the cores waited for the host |
| --- | --- | --- | --- | --- | --- |
| 3.1.0 | gateways first | 0 | 0 | 204 | 4 |
| 3.1.0 | replicas first | 0 | 0 | 183 | 17 |
| 2.0.0 | replicas first | 0 | 4 | 298 | 41 |
| 2.0.0 | gateways first | **198** | **998** | failed | 224 |
| 3.1.0, without the last fix | gateways first | the load ended before the upgrade | | | 2,993 |

**What remains.** We did not keep the times of the 198 failures, so they may belong to the leaders of 2.0.0 or to the new ones. That run had an election 4 s after the upgrade, and 11 decisions
of 51 to 113 ms after it.

**Since 5.0.0,** a rolling upgrade starts from 4.0.0. Its [one check on the owner path](../field-path.md#real-processes), on shared cores, also failed on status 429. That was not traced, and has no test because it depends on the machine's load.

**No expected-to-fail test.** The known cause is CPU time on the state thread of 2.0.0. No change to this release could make a test of that pass, and
`scripts/upgrade-check` fails or passes with the load of the machine. `OverloadTest` covers the share of the state thread that this release's leader leaves to requests.

**From 4.0.0 to fede2e00,** with the replicas first, on cores that five other clusters shared in turn: 194 of 18,172 commands and dispatches, and 377 of 10,649 empty entries, failed with 429. The cause was not traced.
Below format level 5 a new leader checks every command on its state thread, which is one suspect. A timeout of 420 s stopped the script after the audit of r1, which passed.

## The cause, from 4.0.0

The metrics and the CPU time of each thread were sampled every 2 s during the check, replicas first, on 12 shared cores of a 2.8 GHz Xeon. Those cores were saturated, so no run could pass.

| Leader | Requests shed in 2 s | State thread: running; waiting for a core, % | Its time in decisions |
| --- | --- | --- | --- |
| 4.0.0, also before any upgrade | up to 637 | 30 to 50; 30 to 58 | |
| 5.0.0 at format level 4 | 100 to 570 | 60 to 85; 12 to 39 | a third |
| 5.0.0 at level 5 | 0 | 36 to 80; 13 to 75 | 2 to 4% |

So there are two causes. A starved leader of 4.0.0 sheds, which no change here can prevent. And at level 4 a new leader must check each command on its state thread, which this load's 150,000 real changes a second
already occupy for a third or more. A replay of 6,300 of that run's decisions on one thread took 30 s for the checks and 29 s for applying the entries, in 78 s of log time.

| Option | Result |
| --- | --- |
| Log a concurrent check in the format of level 4 | Rejected on paper: 4.0.0 keeps no retained readings or trips for an earlier version, and may lead next |
| **A worker checks first, to fill the proof cache and the indexes** | In the replay, with the first check three entries earlier, the second took 19.6 s instead of 30.1, and its p99 11 to 33 ms instead of 17 to 92. It doubles the searches, on workers that were idle. Alone, it still left up to 520 shed requests in 2 s |
| Requests may take as long as the telemetry before them, instead of half (e4593040, reverted) | We guessed that this limit held decisions to a third of the thread. In one run they stayed there, and 70 to 600 requests were shed in 2 s |
| Cheaper movements | The profile is flat: no method has over 9% of the application |

**Open.** The check has not passed. On those cores the state thread was runnable for over 90% of the time even at level 5, so only an idle machine can show whether the worker's check is enough.
`OldFormatChecksTest` covers that check.

**A handover to a replica that was still catching up.** In the last run, while the host withheld most of the cores, the leader handed over to a replica that had restarted 25 s before. Its state thread then applied
its backlog for 17 s, and the watchdog stopped the process. A follower now gets no handover while over 1 MiB of committed entries wait for its state thread (`SlowLeaderTest.handsOverToNoFollowerThatHasMuchToApply`).
Up to 8 MiB more can wait behind that thread, and such a replica can still win an election.

## On a nearly idle machine

4df17610, replicas first, on 32 cores of that Xeon: 461 of 10,744 commands and 1,321 of 10,647 empty entries failed with 429, and no dispatch did. Everything else passed for the first time: no accident, mismatch or logged error,
three audits with equal hashes, and both restores. Two further runs, beside builds, were sampled every 2 s:

| Leader | Requests shed a second | State thread running; in decisions, % |
| --- | --- | --- |
| 4.0.0 | up to 308, in short periods | 50 to 70; 11 to 37 |
| 5.0.0 at level 4 | up to 412 in its first 4 s, then up to 120 | 71 to 96; 20 to 35 |
| 5.0.0 at level 5 | 0 | 58 to 75; 1 to 2 |

So on this processor the check cannot pass: the leaders of 4.0.0 fail it too. But the new leader at level 4 was worse than they were, because it had less time to spare.
Applying telemetry was 92% of its state thread at level 5, of which looking up trip alarms took 11%, awaited commands 10%, tripped breakers' ids 5%, attributions 5% and orders 5%. 613614c1 removes most of those lookups.

| `scripts/hard-traffic standard routine --scenario POSITION_CHANGES`, alternately on an EPYC | Before | After |
| --- | --- | --- |
| State thread computing, % | 29 (it led for half of the time); 39; 54 | 34; 28; 45 |
| p50; maximum, ms | 15, 192; 9.0, 51; 113, 371 | 8.6, 110; 7.4, 50; 58, 248 |
| Seconds for which the cores waited for the host | 17; 0; 364 | 1; 0; 480 |

The two comparable pairs gain 17 and 28%, which is within the spread of these runs. `MovementFloodBenchmark` on a busy machine showed no difference.

On ab6356fc and the idle Xeon, 111 of 10,743 commands and 159 of 10,649 empty entries failed. About 85% of the shed requests fell into the first 4 s in which a new replica led at level 4, with its state thread running for 96% of the time.
A leader of 4.0.0 shed in only one sample, so we had overrated its share. The first checks on a cold state thread are what remains. A run at a tenth of the changes, on 12 saturated cores, had 331 failures. The gateway-first order did not run.
