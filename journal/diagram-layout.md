# Single-line diagram layout

**Problem.** The model has no coordinates, bays or busbar flags. The console needs a diagram of any station in under 300 ms, with
each wire mapped to a section so that it can be colored.

## Options

| Option | Result |
| --- | --- |
| PowSyBl's single-line diagram | Tried before the design: p50 17 ms and p99 94 ms on French stations, but 0.8 to 2.3 s for the first drawing, and one exception in 168 ReliCapGrid stations. It needs an IIDM network in the replica, its wires name no electrical node, and we saw no symbol for an unknown position. |
| A general graph layout | Not built. It has no notion of a busbar. |
| Our own layout (chosen) | p50 12 ms, p99 101 ms and at most 387 ms over the 4,811 French stations, from a cold JVM on an overloaded machine. |

A switchyard is a set of nodes that switches connect. Its backbone is a ring, two busbars with diameters (both recognized on the
2-core), or otherwise a set of busbars. What remains falls into bays. A bay is a visibility representation, which works for any
graph: an unknown arrangement is drawn less neatly, but correctly.

`StationLayoutTest` checks the geometry and not a picture: each point appears once, conductors of different sections never touch,
and each section is connected. It covers 100 generated stations and 5,000 random graphs. All French stations passed it once,
before busbar names were used.

## What screenshots and tests changed

| Observation | Change |
| --- | --- |
| With all loads below the busbar, a 33 kV switchyard of 21 bays made its station unreadable | A bay changes sides once its usual side is 420 px longer |
| In French double busbars, the second bus-section switch became a loop, and its busbar took a third row | The ordering cost had a tie. Weighting groups by their feeders removed it |
| A sectioned single bus with one doubly fed load was drawn as a ring | A ring vertex may have only one circuit |
| We expected topology to identify busbars. It found all generated ones, but only 8,717 of 11,771 French ones | Nodes named "busbar ..." take precedence, and inference is the fallback |
| Highlighting a path by section lit up every bay of a busbar | Dead ends are pruned from the highlight |

**Remaining weakness.** Busbar sections that form a loop, as at 380 kV in the largest French station, take up to six rows.
Transformers appear once in each switchyard, with a label instead of a wire between them.

## Busbar sections in a loop

The bay order of the French station VLEJU (380 kV) ended in a local minimum, with none of its six bus-section switches in line.
Twelve more starts from seeded shuffles put three in line; sixty starts gave the same row and crossing counts. Wires that cross
a busbar fell from 160 to 147 in that station, and from 13,266 to 13,186 in the whole model. With the cost function on an array
instead of a map, the slowest station takes the same 36 ms of CPU. One pair of sections there still overlaps.
