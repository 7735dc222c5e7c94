# The network diagram

## Problem

The Grid page was a list of tiles by island, so it could not show which dark stations form one area. Models have no coordinates.
It also counted a station as energized if any of its nodes was, and a load as off unless it was certainly supplied.

## Layout

Pivot multidimensional scaling with 50 pivots gives the global shape. Recursive bisection spreads the stations over a lattice
with 1.35 cells each, so none overlap and every name has room. 500 sweeps of cell swaps then shorten the lines. The seed is
fixed, so every replica draws the same picture of a model. A changed model can move stations. No other algorithm was built, and
the three stages were not measured separately.

Single runs on a shared machine with 32 cores and a load average of 15 to 130:

| | 420 stations | 4,811 stations (France) |
| --- | --- | --- |
| First request, with the layout | 0.18 s | 1.25 s |
| Second request | | 0.03 s, 643 kB |
| Replica CPU with no `overview` stream, in a blackout | | 17% of a core |
| With 1 stream, twice | | 49%, 60% |
| With 60 streams, twice | | 56%, 57% (82% in the first seconds) |

The cost is that of the view of each round, which all streams share.

## When a station is energized

| Rule | Result |
| --- | --- |
| Any node is live (before) | A source or a line that is live up to its open breaker makes a dark station an island. |
| A busbar or load is live | 18 islands in a blackout of 420 stations, where the simulator had 5. The junction between two breakers of a diameter looks like a busbar. |
| The same, ignoring sources that reach no load or line | Chosen. |

A load that only may be connected to a source is unknown. In a blackout with silent stations, that holds for the whole dark area,
so a dead sensor on the load's certain component makes it off, as for the `LOADS_LOST` alarm. In that blackout, with 17 silent
stations, the page had 1,079 loads off and 122 unknown; the simulator had 1,122 dead.
