# Exact verdicts without enumerating worlds

[Proofs](proofs.md) have replaced this design.

A rule is violated if some world violates it, and one silent station has about 2^90 worlds. Reachability in the certain
and the possible graph bounds each rule soundly. The bounds are too coarse when a rule needs several paths that exclude
each other, and above all for conflicts, which compare two frames of one world.

## First design (version 1.0)

Each rule is a `Condition`: a Boolean formula over reachability. `WitnessSearch` decides it in stages.

1. The bounds.
2. `PathBuilder` activates a shortest path that the formula needs and bounds it again. On a refutation it jumps back to
   the decision that caused it. This is backtracking, exponential in the worst case, so it has a step limit.
3. `CaseAnalysis` enumerates which terminals are connected and which features each reaches, and runs stage 2 on each
   feasible case.

If the limit is reached, the command is refused. Every other refusal has a concrete violating world, so refusals without
one are an upper bound on needless refusals, at sizes where no oracle can run.

We chose this over a two-disjoint-paths algorithm for each rule. That is exact for `UNSYNCHRONIZED_PARALLEL`, but
`DISCONNECTOR_CHARGING` gives the two paths different forbidden sets, and a conflict needs up to six terminals.

### What each change gained

Unproven refusals in 10,000 commands, with 10% of the stations silent and 0.5% bad quality. 1,000 permits were issued
before the stations fell silent and never end, which is harsher than operation.

| Change, in order | 420 stations | French grid | Kept |
| --- | --- | --- | --- |
| Backtracking, one point at a time (scaled from 20,000 commands) | 152 | 333 | |
| Backjumping | 151 | 323 | Yes |
| Case analysis | 54 | 89 | Yes |
| Without an explicit constraint that a path crosses the moved device | 55 | 98 | Constraint removed |
| Paths avoid each other's cut vertices (Menger) | 54 | 130 | No: removing it at the end gave 9 and 9 |
| Activate a whole path at once; fewer frames in two rules | 6 | 48 | Yes |
| State the disjoint exits of `DISCONNECTOR_UNDER_LOAD` in the rule | 14 | 76 | No |
| Derive those exits for each case instead | 6 | 48 | No |
| Consult the other disconnectors of `DISCONNECTOR_IN_TRAVEL` only when violated, with a lower total limit | 9 | 10 | Yes |

We guessed three times that cut vertices were the cause. Printing the failing cases showed the real one. Splitting all
disjunctions before the search also failed: it gave 353 needless refusals in 1.2 million small cases, against none.

### Result

**Small networks.** 1.2 million commands on 50,000 random networks of 4 to 14 nodes, with unknown readings, up to five
permits, random modes and reading changes between commands: no unsafe permit and no needless refusal.
One command that a locked rule refused (seed 40867) omitted an additional `PERMIT_CONFLICT`, whose search has a lower
limit in that case.
The test suite runs the first 120,000 and requires equal codes. The Java oracle agreed with the Python reference on
codes, colors and affected sections in all of 24,000 cases.

**At scale.** Unproven refusals as a share of permitted commands, for three seeds of 20,000 commands
(`CheckLatencyBenchmark --conditions SILENT`):

| | 420 stations | French grid |
| --- | --- | --- |
| 40 standing permits, bounds only (`--step-budget 0`, one seed) | 1.6% | 9.3% |
| 40 standing permits | 0.01%, 0, 0 | 0.20%, 0, 0.08% |
| 1,000 standing permits, bounds only (one seed) | 7.6% | 12.7% |
| 1,000 standing permits | 0.13%, 0.19%, 0.05% | 0.47%, 0.22%, 0.82% |

At 4,200 stations with 10,000 permits it was 2 in 6,697. The target is 0.1%. A limit 20 times higher removed 8 of 23
unproven refusals in one French run and raised the slowest check to 0.6 s, so we kept the limit.

### Classes that remained

Nearly all that we inspected are `PERMIT_CONFLICT` for an opening, against a permit in or next to a silent area, which is
already possibly unsafe.

1. `DISCONNECTOR_IN_TRAVEL`: the permit would load a new disconnector, but in each such world it already loads another,
   which by definition is no gain. The two have different frames, so the case analysis cannot relate them.
2. `UNSYNCHRONIZED_PARALLEL`, and rarely the other hazard rules: the gain needs two disjoint paths between given pairs
   of terminals, through several silent stations.
3. Silent areas beyond the limit in [conflicts](conflicts.md).

## Second design: abstraction refinement

The first design missed the target, and refused every opening in a large silent area. `ExactSearch` replaces its stage 3.

We looked for one polynomial algorithm and found none. A lost synchronism needs two disjoint paths, for which a common
biconnected block is necessary, but each side must also reach a voltage. Other rules give each path its own forbidden
features, and `DISCONNECTOR_IN_TRAVEL` quantifies over up to 91 disconnectors. So [polynomial filters](conflicts.md)
discard most permits, and a complete search with a work limit decides the rest:

1. The components around the terminals become a circuit, by vertex elimination. A path through the rest of the grid is a
   free input. Equal gates are shared, so a device that cannot matter folds the circuit to false.
2. A SAT solver solves the circuit. If there is no solution, there is no world, whatever the size of the grid.
3. Otherwise each claimed path is routed. An impossible one becomes a clause. Where two collide, the circuit is extended.
4. A world counts only after the condition has been evaluated on it.

### Options

Thousands of steps for the 144 costliest commands of three French seeds, and for 118 at 420 stations, each limited to
1,000 thousand. Undecided commands are in parentheses.

| Change, in order | French grid | 420 stations | Kept |
| --- | --- | --- | --- |
| Whole stations in the circuit (parts of up to 1,000 terminals) | 29,943 (9) | | No |
| Parts of up to 150 | 22,517 (7) | | |
| Abort the first attempt at 500 steps; `DISCONNECTOR_IN_TRAVEL` last | 15,425 (5) | 18,941 (11) | Yes |
| `RuleInfluence`: no duty changes behind a certain supply | 7,021 (3) | 3,415 (0) | Yes |
| From there, each alone: parts of 50 | 7,090 (3) | 2,794 (0) | Yes, 64 |
| parts of 300 | 8,326 (3) | 8,044 (0) | No |
| phase saving | 6,961 (3) | 3,434 (0) | No |
| slower decay of activities | 6,806 (3) | 3,431 (0) | No |
| restarts five times as often | 6,894 (3) | 3,410 (0) | No |

We expected the solver to be the cost. Traces showed that most steps built circuits that folded to false.

**Sat4j 2.3.6**, in its default configuration behind the interface of `ClauseSolver`, took 3.0, 2.2 and 2.1 s for the French
commands and left 3 undecided. Ours took 1.7, 2.4 and 1.8 s, run alternately, and left 2. That difference is within the
noise, so speed is not the reason for our own solver. The work limit is part of a replicated verdict: our solver counts
every clause visit and can stop at any of them, and no library update can change which commands it decides.

Two mistakes:

- The solver could deny a path that an overlay completes by itself. The supply rules use such overlays, so
  `LOAD_INTERRUPTION` stayed undecided in large silent areas. The benchmark had counted only undecided conflicts.
- Version 1.0 dropped an undecided conflict beside a locked rule (seed 40867). It is now always listed.

### Result

**Small networks.** 2.4 million commands on 100,000 networks have exactly the oracle's codes, and none is undecided.

**Against version 1.0**, on 48,000 commands at 20 and 420 stations and on the French grid, with silent stations, blackouts,
islands and faults: no reason that 1.0 proved is missing, and no command that it permitted is refused. Of the 825 reasons
that it left undecided, 459 were needless and 366 are now proven. An independent comparison found one opening in
10,500 commands at 420 stations that 1.0 permits and that the new search left undecided. Our first guess was the lower step
limit of the bounds, but they did not refute it even in 94,000 steps. The cause was the exploration of influence, shortened
from 100,000 to 4,000 steps, after which every permit was searched. An undecided conflict now gets the full exploration and, if that
excludes permits, 200,000 more steps. Exploring inside the first attempt's limit made another of 1,200 openings undecided.

**Undecided refusals** with 10% silent stations, 0.5% bad quality and 1,000 standing permits
(`CheckLatencyBenchmark --conditions SILENT --commands 20000 --seed N`):

| Seeds | 420 stations | French grid |
| --- | --- | --- |
| 41 to 45, first used on the final code | 0 of 81,530 permitted | 0 of 53,977 |
| 21 to 28 (French: to 30), one commit earlier | 0 of 140,275 | 5 of 115,794, all in one seed (0.04%) |
| 3, the worst seed used for tuning | | 16 of 11,371 (0.14%) |

The price: the limit for one check rose from 300,000 to 800,000 steps. The slowest check took 20 to 130 ms, and 240 ms for
seed 3, on one core that the compiler and collector shared.

### Classes that remain

1. `DISCONNECTOR_IN_TRAVEL` for a permit to close in a large silent French station: 22 to 91 disconnectors each need a proof.
2. With half or more of the stations silent: a route across thousands of stations, or hundreds of permits that each need a
   small proof. See [conflicts](conflicts.md).
