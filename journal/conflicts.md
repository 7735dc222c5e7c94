# Finding the permits that a command conflicts with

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

## Cost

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

The price: in a connected silent area of more than about 180 stations, an opening is refused while any protected permit
is outstanding. With all stations silent, the fault tests saw 60 of 60 openings refused both before and after the limit.
An ISSUED permit whose own device has become unknown can never be dispatched, so exempting it would be physically safe.
We kept the specified behavior, which protects it; it expires in 30 s and can be cancelled.
