# The CPU time of a replica

## Problem

After the [concurrent checks](concurrent-checks.md), three replicas used 15.5 cores in the large restoration, against 8.5 before. A replica with 8 cores had no reserve for a burst, a mass silence or a takeover.

## Where it went

Percent of one process. The first two columns are async-profiler samples of ffc960ef with the shared summaries, at 4,200 stations and 250 commands a second on 12 crowded cores. Their 48 s include the end of the set-up, with its
holds. The last is a flight recording of ffc960ef on a host of its own with 8 cores, at 600 commands a second, by a replica that led for part of it. It has only Java threads.

| Threads | Leader | Follower | Own host |
| --- | --- | --- | --- |
| Workers: checks, or verification | 21 | 23 | 58 |
| State thread; of that, holds | 17; 8 | 1 | 3 |
| Compiler | 16 | 17 | |
| Refresh of idle contexts | 2 | 6 | 10 |
| Alarm scan; archive | 5; 2 | 0; 3 | 2; 1 |
| Applying committed entries, a third of it decoding | 1 | 10 | 7 |
| HTTP, on a follower for copies | 6 | 6 | 4 |
| Decoding telemetry; encoding entries | 6; 3 | | 1; 1 |
| Consensus and log | 6 | 6 | 2 |
| Synthetic warm-up, beside real load | 5 | 13 | 5 |
| Collector | 4 | 9 | |

Of the workers on that host, the conflict check's proofs took 32%, its regions 19%, the permit index 13%, contracting stations 9%, the notes on trips 8%, the first pass over a command's own rules 9%, moves between versions 2%, and
rehearsals 2%. **We had suspected the moves, the pending commands and the rehearsals.** They are small, so net changes and verification in the order of check versions were not built.

## Changes

`scripts/benchmark io.interlock.benchmarks.state.HistoryTimings DATA ROLE CONTEXTS FIRST LAST` repeats one role on a recorded history. These are single runs of 4,000 decisions of a large restoration, on one core of a machine
with a load of 90, which also ran the compiler. So the shares say more than the times.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Contexts share station summaries | Contraction in the checks of 8 contexts | 25% | 9.5% |
| | Mean check of those contexts | 3.6 ms | 3.5 ms, beside a build |
| | Refresh of an idle context | 41 ms | 23 ms |
| | Mean verification | 2.5 ms | 2.2 ms |
| Verification first uses the leader's limits and the proof cache, and writes no notes or basis | Mean verification | 2.2 ms | 2.1 ms |
| | The same for permits | 1.4 ms | 1.1 ms |
| Holds, portable earths and an order's circuit are searched on workers | Longest hold in a mass silence | 92 ms of the state thread | of a worker |
| The simulator searches the smaller side of an opening first | The 28,362 trips of the set-up | 25 s | 0.14 s |

These were not timed alone: at most 50 rehearsals a second; notes on trips test the nearest ones first, and format only those that they show; a worker starts its next check itself; a new leader interrupts running verifications;
the state thread's own check after three outdated ones has the workers' search limit; a full queue of long checks sheds the user with the most; and the warm-up has immediate dispatches and several pending commands.

**A summary is keyed by its inputs,** not by a version. The code that computes it has no reference to a state. So a discarded version cannot make it wrong, and a permit, its dispatch and its movement share one.
Copying all indexes from the newest context would also have covered the permit index, but each field that a later change forgot to copy would be an unsafe answer. It was not built.

**A tag counts no pending command.** Its check is valid only if no dispatch is logged meanwhile, so the leader defers those. They wait as long as before, but telemetry, refusals and permits no longer do. Counting a hold as pending
in later checks would end that wait, but needs another field in each entry. We also logged a hold's baseline, and took that out again: it was 2% of the state thread during 5,000 holds, against 44% for their checks.

## In a cluster

`scripts/hard-traffic large CASE --seed 9411 --warm-up 15` for 15 or 16 s on an idle AMD EPYC machine with 32 cores. **Each row ran once.** cf496235 has all changes above but the worker's next check, that limit and the shedding of long checks. Times are in ms.

| Case | Commit | Operators: p50; p99; maximum of the answered | Failed | Bursts: p50; maximum | Failed, of 9,000 | CPU s of all replicas |
| --- | --- | --- | --- | --- | --- | --- |
| restoration | 4389b598 | 10; 736; 2,540 | 454 | | | 217 |
| | cf496235 | 5.3; 364; 2,068 | 16 | | | 172 |
| shedding | 4389b598 | 4.3; 42; 162 | 0 | 13; 254 | 0 | 133 |
| | cf496235 | 3.8; 22; 44 | 0 | 8.5; 50 | 0 | 122 |
| mixed | 4389b598 | 8.9; 449; 2,343 | 443 | 242; failed | 3,385 | 274 |
| | cf496235 | 11; 585; 3,248 | 977 | failed | 5,788 | 300, with an election |

The host withheld 104 CPU seconds of the first row, so it overstates the gain. The slow answers of a restoration lie in its first 3 s, when the last of its 840 stations fall silent.

bd3597fb has all changes, and still the searches of ffc960ef. Each of these rows also ran once, for 10 to 15 s; the large ones after a warm-up of 20 or 21 s.

| Case | Commit | Operators: p50; p99; maximum, with none failed | Bursts: p50; maximum | Failed, of all | CPU s of all replicas |
| --- | --- | --- | --- | --- | --- |
| Standard shedding | 4389b598 | 3.5; 15; 28 | 5.0; 54 | 0 | 76 |
| | bd3597fb | 3.0; 13; 21 | 4.1; 32 | 0 | 70 |
| Standard mixed | 4389b598 | 4.4; 18; 33 | 7.2; 62 | 0 | 103 |
| | bd3597fb | 4.4; 24; 33 | 8.5; **112** | 0 | 115, with two elections |
| Large silence | 4389b598 | 5.4; 118; 260 | | | 169 |
| | bd3597fb | 5.3; 207; **515** | | | 172 |
| Large mixed | 4389b598 | 9.4; 82; 291 | 95; failed | 1,071 of 6,000 | 175 |
| | bd3597fb | 7.4; 85; 429 | 220; failed | **934** of 6,000 | 148 |

**Only load shedding clearly gained.** The CPU time ranged from 21% less to 12% more, and two runs of one case differ as much, because a few long checks dominate it. The host withheld 38 CPU seconds of the last row.

## False mismatches

The first mixed run had two verification mismatches, whose log lines were not kept. We interrupted 6,000 recorded checks at random steps, and verified their answers: 16 differed. In each, the timeout had ended the proof
that an override covers a violation, and the refusal looked certain. Such a refusal is now undecided, and 13,000 checks had no mismatch. Whether those two were of this kind is not known.

## Mass silence

**Staleness stays stored by point.** In a recorded silence of 1,450 stations, their timers fired within a second that had 129 timer entries. The largest had 246 events, on a starved leader. At 0.02 ms for a station that is 5 ms.
The stall of 45 ms needs 2,100 stations in one entry. What failed 8% of that run's requests was the checks: in a replay on 8 contexts their mean was 11 ms, mostly in the conflict check, and the longest took 1.2 s without a timeout.

## What stands in the way

1. **The mean cost of a check.** A mixed burst needs 3,000 checks a second beside 900. At 2 ms, the workers' mean in the restoration above, that is 7.8 cores on each replica. With 6 workers and half of their time in reserve, the limit is 0.75 ms.
   The state thread was 22 to 38% busy in these runs, so it is no limit.
2. **Each context still files every permit itself:** 13 to 27% of the workers, and half of a refresh.
3. **A conflict refusal beside a pending command is checked twice:** 2% of the workers in a restoration, and 13% in the crowded one.
4. **The search for trips upstream of an order** and a hold's baseline still run when an entry is applied, because their results are part of the format.
5. **A request whose client has gone is still decided.** It waits at most 1 s, and its retry is answered from its receipt. The Java client resets no stream, so only a closed connection would show it.
