# Closes onto a withdrawn circuit

**Problem.** A withdrawal ("conductor down") stopped orders and plans, but no single command ([new-21](bugs/new-21-close-onto-withdrawn-circuit.md)).

**Design.** `ReleaseCheck` extends the verdict in `SafetyChecker`, through which every permit, dispatch and proxied command passes. It uses the search
that already related switches to circuits for orders, so the three agree on what a circuit is.

- The rule has no formula in the kernel. A circuit's ends depend on normal positions and on the number of breakers at a node, which the logic cannot express.
  It can only add a refusal, so it needs no proof.
- The search is monotone in the closed switches. So after a finding, four more searches with the uncertain switches all open or all closed give its
  certainty, and whether an override is possible.
- The rule's search runs only while a withdrawal exists. The search for the note on unreleased trips runs for every permitted close, so it takes unknown switches as open.
- Plans check releases themselves, since no override lets them pass. `plan clear` therefore first called such a close permitted; it now reports the refusal.

**Keeping the search local.** It first decides which terminal lacks a supply, with growing limits on both sides, and then visits only that side. A search for
dead tie lines gives up after 16 sources without a dead sensor. `CircuitSearchTest` bounds the visits.

3,000 random closes of open switches in generated grids, measured once with a scratch program on a busy core. In the storms, the closes are those of the tripped breakers
and of a quarter of the other open switches, and every 50th tripped breaker is withdrawn.

| Stations | State | Rule: visited nodes, p50 | p99 | max | CPU µs, p99 | Note: visited nodes, p99 | max |
| --: | --- | --: | --: | --: | --: | --: | --: |
| 420 | normal | 61 | 105 | 113 | 106 | 105 | 113 |
| 4,200 | normal | 63 | 109 | 129 | 40 | 109 | 129 |
| 420 | storm, 20% silent | 60 | 630 | 13,122 | 140 | 449 | 806 |
| 4,200 | storm, 20% silent | 64 | 683 | 69,355 | 87 | 351 | 1,395 |
| 420 | storm, 50% silent | 68 | 12,016 | 35,553 | 2,138 | 779 | 1,499 |
| 4,200 | storm, 50% silent | 66 | 1,049 | 200,338 | 130 | 990 | 2,803 |

**Histories.** `WithdrawnCircuitHistoryTest` switches at random around a withdrawn line, with overlapping, overdue and synchronizing commands, late reports and bad readings.
None of 149 histories energized it; without the rule, 6 of 10 did. Seed 93 ended at an assertion of the fixture: a copy of the state named another of
two permits that both explain a `PERMIT_CONFLICT`. The verdicts were equal.

## Large regions

**Problem.** `scripts/hard-traffic large reclosing` failed 79% of its requests, with decisions of up to 552 ms. We had suspected the kernel: dispatched permits, a cold
contraction, the upkeep of indexes. A flight recording showed the kernel at 5% of the state thread, and the search for the **note** at 80%; also at 85% of the workers.
Each permitted close in the dead area, which has 1,680 stations, crossed it up to eight times with hash sets. No trace showed that, because replays omitted this search,
and no limit stopped it, because it counted no steps. The table above has no blackout.

**Design.** `EnergizedEndSearch` gives each region 512 visits on single nodes, and then continues on the kernel's [contraction](contracted-searches.md).

- A large region is not listed. The nodes around each restricted switch are tested for being in it, after the 128 nearest ones. The state indexes trips and withdrawals for that.
- The region without a supply is searched from those nodes. So a close beside a silent area crosses it only if a restricted switch is in it.
- The note's search ends at its third switch, and an order's at the first.
- The visits count as steps, and replays include the note's search. Plans keep single nodes, since they know further energized nodes.
- `SupplySearch` allocated bit sets as large as the grid for each close. They are sparse now.

`CircuitSearchTest` compares both graphs on random networks.
