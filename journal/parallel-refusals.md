# Refusing commands in parallel

[Concurrent checks](concurrent-checks.md) replaced this design in 5.0.0.

**Problem.** At capacity, deciding took about 70% of the leader's state thread, and two thirds of the commands are refused. A refusal changes no table, but it must
be right for exactly the version that it names, because followers and the audit decide it again there.

## Options

| Option | Result |
| --- | --- |
| A worker refuses on the committed state, and the entry names that older version | Not built: every verifier would need past states |
| The state thread waits while workers check a batch on one version, and logs the refusals first | Not built: we estimated 25%, and telemetry would wait too |
| **The state thread reserves the version with a tick, and a worker's refusal replaces that tick** | 6,530 to 8,640 decisions/s |

A refusal outside a switching order changes the state exactly as a tick does, which `TestInterlock` asserts for every such refusal. So the
state thread continues at once, and the log has no new kind of entry. Only the state thread's kernel issues permits.

**The price.** The log waits for each delegated command. A permit is checked twice and needs two commits, although its second check finds
the worker's proofs in the `ProofCache`. The leader used 5.9 cores instead of 4.7. The workers therefore exist only above 1,000 refusals a second, and get a
command only if another waits behind it.

## Measurements

Each figure is one run with `--ramp-up 20 --warm-up 30 --duration 10`, and the whole cluster on an idle AMD EPYC machine of 32 cores. The gain above is
with the evaluator of d361f7f6, at 11,000 commands/s. So are these, with that of b0e384e4:

| Change | Decisions/s | Kept |
| --- | --- | --- |
| None | 8,753 | |
| Eight collector threads | 8,634 | no |
| 2,048 uncommitted entries, not 512 | 9,296 | no: urgent requests cannot pass those |
| A `ProofCache` of 512 commands, not 4,096, so that less survives a collection | 9,594 | no: a dispatch would find its proofs less often |
| Tenuring threshold 0 | 9,746 | no: its cost in old collections was not measured |

We did not repeat these runs, so the differences may be noise. A young generation of 256 MB instead of 95 gave 8,449 against 8,640: its pauses were half as
long again.

At 10,000 commands/s and a new seed, 3664b3bf made 9,889 decisions a second and shed 1.3% of the requests. 9087580a made 3,076.

One overloaded run on ten cores of a crowded machine, with a leader kill and six terms, had no verification mismatch, accident or failed dispatch. Four of its elections had no fault; we did not isolate their cause.

## Smaller changes

Shares are those of async-profiler on a crowded machine. Their effect on the capacity was not timed alone.

| Change | Before | After |
| --- | --- | --- |
| The HTTP thread looks up a new `requestId`, and `AbsentKeyCache` keeps the result | 11% of an overloaded state thread | 2% |
| The HTTP thread relays the failure of a shed request, which captures a stack trace | 2 to 3% | absent |
| Scans create no history or hash set for points without findings | a fifth of the garbage at storm load | not measured |

We had expected wake-ups of other threads to be the largest cost besides deciding. At saturation each pass and commit already serves many requests, and they took about 4%.

## Roofline

20,000 decisions a second leave 50 us for each. With a third of them permitted, the state thread would have 150 us for a permit, its cancellation and two delegations.
It now needs about twice that. Collector pauses take 14% of the time, because the leader allocates 1.5 GB/s. Of a permit's second check, its own rules take 30%, conflicts
33% and its basis 9%. The next step is to hand over the worker's supports, so that the state thread only compares them. That adds to the kernel, and [came later](capacity.md).
