# Permits that carry a proof

The evaluator of [exactness](exactness.md), [conflicts](conflicts.md) and [connectivity](connectivity.md) was trusted as a whole:
a SAT solver, a filter for each rule, and several caches. A work limit that failed open passed every test. With holds, it also
refused a fifth of the openings once half of the stations were silent. It is in commit 9d3795e, with the kernel as a second check.

## Design

[docs/safety.md](../docs/safety.md) has the argument. A rule is a formula over reachability. A proof is a tableau whose leaves are
paths, cuts and blocked paths. Its support is what the checker read, so no code has to know which changes matter to which rule.

A conflict is decided in this order: an indexed support without the device; `Influence`, which folds the conflict condition of a
distant permit to false; a new proof of the permit with the device uncertain; a proof of the exact condition, which `Gain` derives.

## Both designs in a restoration

`StormBenchmark --requests 2000 --seeds 61` (and 62, 63), 420 stations, 200 holds. The two commits ran alternately on an idle
32-core AMD EPYC, with all rows at once. No seed was used for tuning. Each cell is the range of the three seeds, earlier design first.
A dash means that the run did not finish in 40 s. A command in a silent station never ends here, which is harsher than operation.

| Permits, silent | Mean, ms | p99, ms | Slowest, ms | Unproven refusals, % | Blocked openings, % |
| --- | --- | --- | --- | --- | --- |
| 80, 0% | 0.10-0.11; 0.17-0.28 | 0.3-0.4; 0.6-2.2 | 4; 16 | 0; 0 | 0.3-1.4; 0.3-1.4 |
| 80, 10% | 1.2-1.9; 0.29-0.37 | 43-56; 1.0-1.9 | 111; 40 | 1.0-2.4; 0-0.12 | 3.2-6.0; 0.4-1.1 |
| 80, 50% | -; 1.1-2.4 | -; 9-30 | -; 86 | -; 0.9-3.3 | -; 0.6-10.2 |
| 80, 90% | -; 3.3-4.9 | -; 42-64 | -; 123 | -; 2.1-5.3 | -; 0-7.5 |
| 1,000, 0% | 0.4-0.5; 1.0-2.5 | 1.1-4.0; 5-29 | 9; 65 | 0; 0-0.8 | 0.3-6.6; 0.7-6.6 |
| 1,000, 10% | 3.0-3.8; 2.7-4.3 | 39-64; 18-46 | 117; 123 | 3.2-4.6; 0.2-1.7 | 5.5-12.3; 1.4-8.3 |
| 1,000, 50% | -; 9.7-10.7 | -; 79-89 | -; 215 | -; 5.5-9.5 | -; 1.8-10.1 |

With 1,000 permits and 90% silent, neither finished. On a shared machine, with 80 permits and 50% silent, the earlier design took 20 ms
on average and left 29% unproven. Part of that difference is the hold exemption below, and not the proofs.

Permits that were voided or preempted without a violating world: at most 0.4% with 80 permits up to 50% silent, 1.5% at 90%, and 4.6% with 1,000.

The kernel alone on other inputs: seed 53, thread CPU time on a shared, overloaded machine. Each cell has p99 in ms, then unproven refusals in %.

| Permits, silent | French grid | 4,200 stations | 420 stations, 5,000 holds |
| --- | --- | --- | --- |
| 80, 10% | 0.9; 0 | 13; 0.03 | 3.5; 0.04 |
| 80, 50% | 5.2; 0.03 | 121; 0.22 | 13; 0.33 |
| 1,000, 10% | 3.5; 0.19 | 36; 0.03 | 75; 4.9 |
| 1,000, 50% | 93; 0.45 | 387; 2.2 | 196; 13.5 |

**The targets of 5 ms and of 0.1% (1% with 1,000 permits) are missed** with half of the stations silent, and 5 ms also with 1,000 permits.
We kept proofs for conflicts, because the earlier design refuses more wherever stations are silent, and would have to be trusted.

**Fair weather is slower.** In the mix of a capacity test (`CheckLatencyBenchmark --conditions SATURATED --permits 100`), a check took
33 to 36 us and now takes 118 to 139. Both designs permitted 21,397 of the 50,000 commands. Offered 10,000 commands a second, a cluster
decided 3,265 (one run). In a profile, 46% of a check is path searches, for which the earlier design kept component labels and cycles.

## What each change gained

Seed 1, on an overloaded machine, so only counts are comparable, and runs differ in length. Each row includes the rows above it.

| Change | Effect | Kept |
| --- | --- | --- |
| The kernel as a second check | 1 more unproven refusal in 4,177, at 10% silent | Replaced |
| Splits on atoms, one filter for each permit | 15% unproven at 50% silent and 80 permits | |
| Hold exemption; loads as barriers for holds; renewals back off | 2.5% | Yes |
| `Influence` prunes each atom; universal quantifiers wait | 2.0% | Yes |
| Splits on disjunctions. Splits on atoms repeated the proof of each disconnector under every case of the others | 1.0% | Yes |
| Moved and unmoved formulas share their atoms | 0.55% | Yes |
| Split only what a candidate world violates | No gain by itself, but it replaced a second search on points | Yes |
| Rounds of closed points in `ConjunctionSolver` | No measurable gain | Yes |
| A cache of long paths | 179 to 201 us in fair weather | No |
| After the comparison above: a `Footprint` of each rule, and the starts that can reach a region | Seed 7, 1,000 permits, 10% silent: mean 3.6 to 2.3 ms | Yes |
| The hold rule's exception searches held loads only | Replay of a restoration log: mean 3.9 to 3.3 ms | Yes |

The index of supports was not measured by itself. A search on another thread was not built: the kernel's check of a large proof would
still run on the state thread.

**Hold exemption.** An opening violates a hold only if it does for every value of the unknown readings. We first protected its permit with
the rule on one world. An opening in a silent station already violates that rule in some world, so it blocked openings throughout the
silent area. Such a permit is now exempt while its own position is unknown even on retained readings.

## What remains unproven

1. `DISCONNECTOR_IN_TRAVEL` of a close that was dispatched into a station that then fell silent. About 60 disconnectors each need cases.
2. The same rule during whole-grid plans with 40 commands in flight. `SupplyPlanBenchmark` at 420 stations stops at such a refusal on
   seeds 2, 3, 18 and 19 of 1 to 20. Stating that an explaining source must feed through the disconnector fixed seed 13, but seed 2 passed
   before it. Sharing paths between the disconnectors changed nothing.
3. `EARTH_NOT_ISOLATED` and holds, where a conflict needs two disjoint paths through silent stations.

## Mistakes that tests found

- A split of an empty disjunction ended a proof with no case. The prover never made one; the forger of `KernelTest` did.
- The hold rule for openings combined a hold from the certain graph with a zone from the possible graph, and missed a violation.
- The commanded device lost its retained reading in the view for conflicts.
- A follower reported two permits as unproven in one of ten cluster runs, whose data was not kept. The likely cause is that it lacks the leader's
  cached proofs and searched only briefly for them. It now searches in full. We did not reproduce the report.
