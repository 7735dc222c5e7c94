# Three-valued coloring: what others do, and what we do

The comparison comes from the project's survey of vendor manuals and open-source code. We ran only PowSyBl.

| System | Treatment of an uncertain switch | What is missing for us |
| --- | --- | --- |
| COPA-DATA zenon, Automatic Line Coloring | What lies behind it gets the color of a built-in "undefined" source. Five topological conditions, each unchecked, unlockable or not unlockable. | "Undefined" hides whether voltage or earth may be there. Synchronism is a fixed label on a source. The manual mentions neither reading age nor concurrent commands. |
| ABB Relion bay controllers | Two flags, "surely open" and "surely closed". No release if a needed state is unknown. Devices that affect the verdict are reserved. | Boolean equations for one layout. A line earthing switch is normally not fully interlocked, because remote positions are unavailable. |
| JSON-SCADA | Keeps the last good state and flags it. | No topological interlock. |
| PowSyBl, Zepben EWB | None: a switch is open or closed. | No interlock. |

We took the three modes from zenon, and from ABB the two flags, which become the certain and the possible graph.

## Differences

1. **Colors are for the display; rules are defined on worlds.** In the survey's prototype, 1% unknown switches made all
   32,760 nodes possibly earthed, so a rule on colors would refuse every close. Our rules ask what a command newly
   connects in one consistent world. Only `UNDEFINED_AREA`, zenon's rule, reads colors, and it is off by default.
2. **Two floods are not enough.** "All unknowns open" and "all unknowns closed" both miss a danger that needs some closed
   and others open (`findsADangerThatExistsOnlyInAMixedWorld`). Combining the two bounds is sound but refuses too much;
   see [exactness](exactness.md).
3. **An outstanding permit is one more uncertain switch.** That does the job of ABB's reservation across stations,
   without locking anything; see [conflicts](conflicts.md).
4. **A check never colors the grid.** `ColorEvidence` holds the color table once. `Coloring` feeds it from four floods
   (1.8 to 2.1 ms at 420 stations), and `LocalColoring` from searches that stop early. `CommandEffect` lists only the
   components in which a terminal's color changes.

## Showing that a live section has no earth

ENERGIZED and UNDEFINED differ by an earth anywhere on the voltage level, so one color can cost a flood. `EarthedNodes`
floods from the earths instead and keeps a superset, which only lets searches be skipped. Times are from the loaded
machine described in [connectivity](connectivity.md).

| Change | Scenario | Before | After |
| --- | --- | --- | --- |
| Search the larger side only if the answer matters, and shrink a large zone only rarely (made together) | earths read CLOSED on the live grid, p50 | 160 us | 37 us |
| Keep the set for the possible graph too | 4,200 stations, 2,500 changes between commands, p99 | 23 ms | 31 ms |
| Then shrink small zones at once | the same | 31 ms | 1.6 ms |

The second change failed alone: a deferred shrink left obsolete flags, which spread to the live grid.
