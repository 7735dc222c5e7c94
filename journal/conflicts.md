# Finding the permits that a command conflicts with

[Proofs](proofs.md) have replaced this design.

A command must not make an outstanding permit gain a violation. With 10,000 permits, it cannot recheck them all.

## Rejected on paper: a stored proof for each permit

The starting design kept, for each permit, the devices that its verdict relied on, and an index from device to permits.
We did not build it:

- A reading change can invalidate a proof. A storm brings 2,500 changes between two commands, so a check would first
  have to repair many proofs, and a missed invalidation would be an unsafe permit.
- A permit that a bad reading has made possibly unsafe has no proof, yet must be protected.
- Proofs are logged and copied state, and the proof that two islands are separate is as large as the cut between them.

## Chosen: search from the commanded device

`Influence` explores the possible graph from the device's terminals, always completing the smaller certain component,
until one unexplored component is left: the anchor, usually the rest of the grid. A permit behind the anchor reaches the
device only through it. If the anchor certainly has every feature of the region that a rule could use, that permit's
verdict is the same with the device moved. If the terminals are certainly connected, the region is empty. Nothing is
stored, so nothing can be out of date.

The argument was wrong three times, and the comparison with the oracle found each case:

| Mistake | Fix |
| --- | --- |
| A moved earthing switch on the anchor was not a feature of the region | Add it explicitly |
| The zone up to the nearest breakers omitted permits on those breakers | List all switches around the zone |
| A source in the anchor does not make a live sensor irrelevant (`VOLTAGE_PRESENT`), and a live sensor in an anchor without a source can be explained by a source behind it | A sensor in the region needs both in the anchor |

The third caused 708 missed conflicts in 1.2 million cases.

## Cost in version 1.0

Conflicts were 19% of a check's time with 1,000 permits. At ten times the grid and permits, the median check took 0.9 to
1.9 times as long over six pairs of runs.

The first version limited each search, not the command. With all 420 stations silent and 40 permits, an opening starved
telemetry on the real cluster, which kept the grid stale. Mean time of a breaker opening in that state:

| Change | Time |
| --- | --- |
| A limit tested between searches | 290 ms |
| Abort inside a search | 59 ms |
| Count the exploration of regions, and lower the total from 400,000 to 300,000 steps | 42 ms |
| Weight that exploration by 3, and stop it at 100,000 steps | 5 ms |

The price: in a connected silent area of more than about 180 stations, an opening was refused while any protected permit
was outstanding. With all stations silent, the fault tests saw 60 of 60 openings refused both before and after the limit.
An ISSUED permit whose own device has become unknown can never be dispatched, so exempting it would be physically safe.
We kept the specified behavior, which protects it; it expires in 30 s and can be cancelled.

## Openings in large silent areas

The limit above refused openings whether or not a conflict existed. Now, if the region is too large, every permit is a
candidate, the nearest first. `RuleInfluence` discards rules in linear time, and the [exact search](exactness.md) decides
the others. An opening only removes paths, so a permit can gain only what needs the absence of one:

| Rule of the permit | An opening can cause it only if the permit |
| --- | --- |
| the hazards of earthing | never |
| `UNSYNCHRONIZED_PARALLEL` | is in the same biconnected block of the contracted possible graph |
| `ENERGIZE_EARTHED`, `EARTH_NOT_ISOLATED` | is reached without passing a certain live sensor |
| `DISCONNECTOR_CHARGING` | is reached without passing a certain source or load |
| `DISCONNECTOR_UNDER_LOAD` | may lose its bypass, or opens and is reached without passing a certain source |
| `DISCONNECTOR_IN_TRAVEL` | or its disconnector is reached without passing a certain source, or live sensor and load; or a bypass is lost |

| Change | Effect alone |
| --- | --- |
| Blocks and the sensor barrier, with budgets that grow with the work done | Undecided 36 to 3 of 4,500 openings, at 30 to 70% silent |
| Explore a zone only after 500 steps | French grid, normal: p99.9 1,170 to 250 us |

One filter was unsound before it was committed: a certain load is no barrier for `EARTH_NOT_ISOLATED`, because an opening can
separate two dead sides that both have loads. We found it by reading, and then wrote `InfluenceTest`, which tries every
pair of switches. It finds that mistake in 2 s, and passes on 80,000 networks.

Proven / undecided conflicts in 1,000 openings with 40 permits (`OpeningBenchmark --permits 40 --states 50 --seed 101`):

| Silent stations | 10% | 30% | 50% | 90% | 100% |
| --- | --- | --- | --- | --- | --- |
| 420 stations | 8 / 0 | 73 / 0 | 370 / 2 | 906 / 0 | 1,000 / 0 |
| French grid | 6 / 0 | 61 / 0 | 372 / 5 | 867 / 2 | 940 / 1 |
| 4,200 stations, 300 openings | 1 / 0 | | 97 / 18 | | 288 / 12 |

We had guessed that most of these refusals were artifacts of the limit. They are not: for nearly all, the check finds a
world in which the permit gains a violation. Only a change of the specification, such as the exemption above, would remove
them.

With half or more of the stations silent, an opening takes 2 to 6 ms on average, and 12 to 16 ms at 4,200 stations. With
1,000 standing permits and 90% silent, the mean over all commands was 8.4 ms, against 3.0 ms when the search gave up
(one run each, before the last filters).
