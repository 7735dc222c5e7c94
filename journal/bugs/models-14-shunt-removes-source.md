# models-14: A shunt at a line end removed the neighbor's source

**Found by** the model-run test of the field interfaces and imports.

**Symptom.** Earthing the live line was refused only by an overridable rule.

**Cause.** The shunt counted as a second conductor at the node.

**Fix.** A line end outside every substation gets a `BOUNDARY_UNCONFIRMED` source also with a shunt, direct or switched.

**Cost.** Where no network lies beyond, an `infeed` row must remove the source.

**Test.** `BoundarySourceTest.addsSourceAtLineEndWith*`.

**Rerun.** `shunt_removes_line_end_source.py` and its control held.
