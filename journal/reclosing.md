# Anticipating a reclose

**Problem.** A tripped breaker read OPEN, and every check believed it, although most line breakers close again within seconds. Only an opening
beside a dispatched disconnector took the trip into account ([known-1](bugs/known-1-opening-defeats-reclose.md)). A close in the dead time
loaded a traveling disconnector ([new-2](bugs/new-2-close-in-dead-time.md)).

**Design.** There are two clauses, because a model need not say which breakers reclose.

| Clause | Who is protected | For how long | How |
| --- | --- | --- | --- |
| A trip after a dispatch | That disconnector | Until its command ends, also past its window | Its two duty rules take those breakers, and live sensors, as unknown. `RecloseCheck` does so for a close's `DISCONNECTOR_IN_TRAVEL` |
| `autoRecloseMs` | Every command | That time plus 2 s | The breaker gets the status `RECLOSING`, which each world decides like a close permit |

The status byte needed no new bit: `RECLOSING` is a combination of flags that no reading gives. So proofs, supports and the contraction see it without a change.

| Rejected | Why |
| --- | --- |
| The flag of a close permit for such a breaker | An opening's rules count permits, so a trip would have blocked emergency openings |
| Sensors always unknown for a dispatched disconnector | A verdict would have depended on the cached proofs |
| One widened region for all dispatched disconnectors | The trips since one overdue dispatch can span hours, and make it unbounded. Overdue commands have regions of their own |

**A mistake.** The first version let alarms use the new status. A section behind a tripped breaker then never counted as dead without a sensor, so a reclose
onto a hold raised no alarm. Alarms now take the breaker as it reads, and a hold that is placed in the dead time gets a warning
(`AlarmEvidenceTest.raisesTheAlarmWhenABreakerReclosesOntoAHoldWithoutASensor`, which failed before).

## Evidence

- **Against the oracle:** 90,000 random cases had no unsafe verdict, 19 needless refusals and 6 needless preemptions. 750 of their seeds have trips and
  reclosing breakers. Without a cap of two such breakers, the oracle's enumeration took 462 s.
- **Physical histories:** 3,750 histories with about 25,300 concurrent dispatches had no accident. 750 of them have trips, recloses, overdue commands, overrides and
  a sensor that is stuck at dead or at live. In 1,500 histories, a planted defect that ignores the first clause gave 2 accidents, and one that ignores the second gave 16.
- **Against the executable specification** in Python: 4,267 cases with trips had the oracle's codes.
- **Mutants:** Two survived the property tests: no update of the index at a disconnector's first trip, and a grid-wide list of traveling disconnectors that ignores trips.
  `ReadingSelectionTest` now fails for each. The first needs the tripped breaker outside the blocks of the proof's support, and so a network larger than the oracle's.
- **A cluster:** One restoration run of 70 s on 60 stations with auto-reclose had no accident. An accident by the reclose of a trip that was reported before the dispatch
  now fails the benchmark and the fault check. One that needs a later command in the dead time fails only the benchmark.

## Cost

    scripts/benchmark io.interlock.benchmarks.check.StormBenchmark --silent-percent 20 --permits 80,1000 --requests 4000 --trips MODE

420 stations, 200 holds, one seed. Each mode includes the one above it. The counts are deterministic; times were taken on busy cores and are omitted.

| Mode | 80 permits: refused | steps, mean | p99 | 1,000 permits: refused | steps, mean | p99 | unproven refusals | voided without proof |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| `READINGS`: trips change only readings | 619 | 777 | 3,515 | 988 | 4,435 | 61,183 | 1 | 0 |
| `AFTER_DISPATCH` | 619 | 810 | 4,009 | 988 | 4,734 | 65,311 | 1 | 0 |
| `AUTO_RECLOSE` | 619 | 811 | 4,017 | 990 | 4,735 | 65,279 | 1 | 0 |
| `BLACKOUT`: the storm's own line breakers have just tripped | 857 | 2,134 | 20,431 | 1,343 | 11,316 | 177,919 | 14 | 82 |

Single trips cost 4 to 7% more steps, and almost no refusals. The 32 s after a blackout, which are 1,920 of the requests, are expensive: 36 to 38% more refusals
over the run, and 2.6 to 2.7 times the steps. With 1,000 permits, 33 of 645 openings were blocked instead of 5 of 617. That mode is harsher than a real blackout, since its
permits and holds exist before the trips.

**Open: a blackout at 4,200 stations.** With 3,000 permits, 2,000 holds and 6,000 requests, `AUTO_RECLOSE` took 1,134 steps on average against 971 for `READINGS`, with the same
number of refusals. `BLACKOUT` did not finish within 170 s. Checks took 61% of its samples, against 15% with single trips. A third of that was
`RecloseCheck.findViolations`, and a quarter the searches for regions, which pass every breaker that may reclose. `RecloseCheck` now searches [no large region](contracted-searches.md#auto-reclose-wind-farms-and-the-remaining-long-searches).

The import of the French grid gives 30 s to 12,450 of its 32,963 breakers.
