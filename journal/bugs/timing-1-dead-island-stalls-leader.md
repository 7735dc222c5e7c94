# timing-1: A blackout with islands stalled the leader

**Since 5.0.0,** [contracted searches](../contracted-searches.md) replace `EnclosureCache` and its tests, and [concurrent checks](../concurrent-checks.md) replace the hints.

**Found by** the model-run test of answer times.

**Symptom.** With no fault, single decisions held the state thread for up to 305 ms, and up to 241 of 6,528 answers were late:

    interlock bench --scenario blackout,islands --dispatch-delay 15000 --held-permits 800 --command-rate 30 \
        --mistakes 30 --warm-up 10 --duration 80 --seed 4408

**Cause.** A permit in a de-energized island passes because nothing there has voltage. The kernel checked that by traversing all 10,000 nodes of the island,
up to four times for each rule of each permit. One command needed such proofs for dozens of permits. The prover caches islands, so its
searches were short, and an attempt with a worker's hints has no limit on checking.

**Fix.** `EnclosureCache` keeps the node set of a large island with its leaving edges. A cut that starts inside is valid if each of those edges is open
in the cut's own frame, and no node inside is a target. The set depends only on the model, and every use reads the current values, so nothing
needs invalidation. A cut that fails this test is traversed as before. No work limit changed.

Steps of a request in four recorded runs of that command, with a lower update rate. Only the second is in the repository (`islands.trace.gz`).
The figures after the fix are of its first version, which cached an island at its first traversal; the final one has 3,218 and 279,968 for seed 4411.

| Seed | Mean before | Mean after | Worst before | Worst after |
| --- | --- | --- | --- | --- |
| 4408 | 11,763 | 3,142 | 923,120 | 216,507 |
| 4411 | 13,705 | 3,208 | 1,783,572 | 279,968 |
| 4410 | 9,055 | 2,629 | 600,156 | 128,621 |
| 4412 | 9,980 | 2,732 | 872,075 | 155,442 |

**Failed attempt.** Caching at the first traversal doubled the work of a request with one long cut, and a refusal in `VoidingRateTest` passed the first limit.
Every second long cut now caches its island, and only one of at most twice its size.

**Rerun.** One run for each cell, on 16 cores of a 32-core AMD EPYC virtual machine whose other half ran another cluster. The host delayed the cores far less
in the runs after the fix (7 to 10 s in each round, against 64 to 493), so the wall times overstate the gain. Cells have the late answers, the slowest answer
and the longest request on the state thread, in ms.

| Seed | 3.1.0 | a99712af | cc34ee5e |
| --- | --- | --- | --- |
| 4408 | 102; two failed; 260 | 241; 809; 305 | 0; 138; 51 |
| 4409 | 0; 246; 140 | 1; 287; 154 | 0; 84; 25 |
| 4410 | 1; 352; 214 | 1; 256; 142 | 0; 206; 34 |
| 4421, not used for tuning | | | 0; 125; 45 |
| 4422, not used for tuning | | | 0; 86; 25 |
| 4423, not used for tuning | | | 0; 183; 46 |

After the fix, 3 of 38,554 decisions were undecided, and none was a mismatch or an accident. The find's control and its second restoration workload were not run again.
Routine load had no late answer in either earlier build: the slowest took 47 to 92 ms in 3.1.0, and 15 to 64 in a99712af.

**Cost.** About 80 more trusted lines. A permit's `basis` in a large island can name other open switches, depending on earlier requests.
The mean of `blackout.trace.gz` rose from 1,012 to 1,025 steps.

**What remains.** An attempt with hints still has no hard limit, because reaching one would refuse a safe command.

**Tests.** `EnclosureCacheTest.traversesADeadIslandOnlyForItsFirstProofs` fails without the cache. The other tests of that class compare cached and fresh
checks, and change the island's boundary and sensor. `WorkGateTest` limits the work of `islands.trace.gz`. Small networks use the cache too, so the oracle's tests cover it.
