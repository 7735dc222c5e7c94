# Exact verdicts without enumerating worlds

A rule is violated if some world violates it, and one silent station has about 2^90 worlds. Reachability in the certain
and the possible graph bounds each rule soundly. The bounds are too coarse when a rule needs several paths that exclude
each other, and above all for conflicts, which compare two frames of one world.

## Design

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

## What each change gained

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

## Result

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

## Classes that remain

Nearly all that we inspected are `PERMIT_CONFLICT` for an opening, against a permit in or next to a silent area, which is
already possibly unsafe.

1. `DISCONNECTOR_IN_TRAVEL`: the permit would load a new disconnector, but in each such world it already loads another,
   which by definition is no gain. The two have different frames, so the case analysis cannot relate them.
2. `UNSYNCHRONIZED_PARALLEL`, and rarely the other hazard rules: the gain needs two disjoint paths between given pairs
   of terminals, through several silent stations.
3. Silent areas beyond the limit in [conflicts](conflicts.md).
