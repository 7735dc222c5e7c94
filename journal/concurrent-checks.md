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
