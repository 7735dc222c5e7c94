# Capacity: handing over checked proofs

[Concurrent checks](concurrent-checks.md) replaced this design in 5.0.0.

**Problem.** Even with [parallel refusals](parallel-refusals.md), 3.0.0 made fewer decisions a second than 1.0.0, and half of the target of 20,000.

## The state thread

Shares of its samples in async-profiler at 14,000 commands/s, on a shared Xeon machine with 32 cores. One run each, with different loads beside it.

| % | 3.0.0 | With a draft of the hand-over |
| --- | --- | --- |
| Commands that a worker did not refuse | 45 | 38 |
| - their own rules | 18 | 10 |
| - conflicts, of which regions | 8, 2 | 11, 3 |
| - basis, logged proof, affected sections and notes | 10 | 10 |
| Other commands, dispatches and cancellations | 13 | 13 |
| Shedding, with its lookups | 9 | 9 |
| Other lookups of a `requestId` | 5 | 4 |
| Commits and replies | 7 | 12 |

## The hand-over

A worker leaves its kernel's `Authorization` in the `ProofCache`. The state thread's kernel accepts a rule of it if model and command are equal, and each
status that the rule's check read is unchanged. It checks the other rules, the device, tags, overrides and all conflicts itself. That adds about 45 trusted lines.

| Option | Result |
| --- | --- |
| Compare only the support | Not built. It proves the rule, but omits reads on which the proof's steps depend, so a follower could reject the logged proof |
| **Compare all reads, for each rule** | A change repeats only the rules that read it |
| Hand over the regions of conflicts too | Not built: 3% of the thread, for more trusted code |
| Keep each authorization for the dispatch | Removed unmeasured: it survives collections |

A command also returns as soon as its worker ends, instead of at the commit of its tick. Our first version returned commands in the order of completion, which reordered one user's commands.

## Each change

Single runs with `--https --ramp-up 25 --warm-up 30 --duration 10`, and the whole cluster on an otherwise idle AMD EPYC virtual machine with 32 cores. Differences under 5% are noise.
Each table had its own machine. *Wait* is the time for which its cores waited for the host's.

| 16,000 commands/s | Decisions/s | Leader's pauses, % | Wait, s | Kept |
| --- | --- | --- | --- | --- |
| 3.0.0 | 8,507 | 13 | 59 | |
| 2db66b57: the third row of the next table, without its restricted `ProofCache`, and with a newer prover | 10,281 | 22 | 26 | yes |
| And a young generation of 190 MB instead of 94, with 8 collector threads | 11,826 | 14 | 25 | the size |
| And the state thread waits if all workers are full, instead of deciding | 12,073 | 14 | 16 | yes: dispatch p99 76 to 48 ms |
| And tenuring threshold 0 | 12,105 | 12 | 13 | no |
| The same with 4 collector threads | 11,897 | 14 | 11 | 4 threads |

| 22,000 commands/s | Decisions/s | Wait, s | Kept |
| --- | --- | --- | --- |
| 1.0.0 | 9,877 | 3 | |
| Hand-over, early return, fewer wake-ups of workers and a better `AbsentKeyCache`; not timed apart | 11,339 | 4 | yes |
| And `ReplyBatcher`, five workers instead of three, and no `ProofCache` entry for a cheap refusal | 11,489 | 1 | not the last: it raised four means of the work gate |
| The third row with 2,048 uncommitted entries | 11,386 | 2 | no |
| The third row, and HTTP threads shed beyond the backlog at which the leader last did | 10,814 | 14 | no: it also failed `OverloadTest` |
| The third row with a young generation of 400 MB and tenuring threshold 0 | 10,656 | 30 | no: pauses took 7%, but a replica 1.6 GiB |

We had expected 7% from `ReplyBatcher`. Its system calls left the state thread's profile, but we could not show a gain in capacity.

## Latency at normal load

Three replicas on separate virtual machines with 8 cores, `--warm-up 10 --duration 15`, seeds 621 to 623, alternately. The new build is a draft of 2db66b57 with the larger young generation.
Cells are the p99 in ms, with that of an empty entry in parentheses.

| | 3.0.0 | New |
| --- | --- | --- |
| Routine | 9.4 (8.3), 12.6 (12.6), 19.2 (17.7) | 29.8 (31.0), 12.8 (11.9), 22.2 (20.6) |
| Blackout | 20.4 (18.0), 20.1 (18.4), 10.9 (9.9) | 12.5 (10.8), 12.8 (9.9), 23.7 (23.6) |
| Restoration | stopped by our script, 11.6 (10.1), 10.3 (9.1) | 12.5 (13.0), 19.5 (16.1), 11.4 (8.0) |

**This does not show that latency is unchanged.** The new build is slower in six of eight pairs. Each p99 follows that of an empty entry, which varies twofold or more within each build on these hosts.

## Roofline and next bottlenecks

20,000 decisions a second leave 50 us for each, or 43 us outside collector pauses. At 12,000 the state thread uses 62 us for each, against 92 in 3.0.0. That includes 0.3 cancellations
and the shedding. By the profile, about half of it is not the evaluator, so a free check would allow about 28,000.

- **The machine.** At 12,000 a second, the cluster and its load use 70% of the 32 cores: the leader 8.6, and each follower over 4. So 20,000 would need about 37, whatever the state thread does.
  HTTP has a third of the leader's samples. Followers verify every decision; those of 1.0.0 skipped some, and used half as much CPU time.
- **Collector pauses** still take 14%. The leader allocates about 2 GB/s, and no site has over 6%.
- **Forwarded retries.** The state thread decodes them, and reads their receipts from the store. That took a fifth of it on an overloaded leader with 8 cores.
- **The rest of a permit:** the permit index, regions, basis and affected sections, at 3 to 5% each.
- A command that exceeds a worker's limit exceeds it again on the state thread before it reaches the [second tier](two-tiers.md).
