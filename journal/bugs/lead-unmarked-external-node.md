# An import guessed that no neighbor feeds an external node

**Found by** a model-run review of the code.

**Symptom.** Three kinds of node outside every substation got no source: the end of a tapped line with a switched shunt, a node between
lines of two stations, and a line end with a load. The last two are the rest of models-11.

**Cause.** The shunt's switch counted as a continuing conductor, and any node with two conductors or a load counted as explained.

**Fix.** `BoundarySources` ignores switches that lead only to a shunt. Any other external node with a line, transformer or load gets a
`BOUNDARY_UNCONFIRMED` source, unless the export shows it as a joint, or it already shares a section with a source. The evidence is a
common CGMES `Line` container, a clamp, a boundary point between two authorities, or a fictitious IIDM voltage level.

**Cost.** A tap without that evidence needs an `infeed` row. The number of sources is unchanged in RTE's export (5,670), whose nodes
all lie in substations, and in MicroGrid, MiniGrid, SmallGrid, Svedala and ReliCapGrid. A neighbor at a marked joint is still missed,
because the export says otherwise.

**Test.** `BoundarySourceTest.addsSourceWhereLinesOfTwoStationsMeet`, `addsSourceWhereLineEndsInLoad` and
`addsSourceAtEndOfTappedLineWithSwitchedShunt` failed before. The taps of four existing cases are now marked as joints.

**Rerun.** The scripts of models-11 and models-14 and their controls held, and so did those of models-1, -4 and -7.
