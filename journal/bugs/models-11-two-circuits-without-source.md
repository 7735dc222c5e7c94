# models-11: Two circuits to one node outside every substation got no source

**Found by** the model-run test of the field interfaces and imports.

**Symptom.** A circuit that the neighbor energized could be earthed.

**Cause.** A line end needed exactly one conductor.

**Fix.** `BoundarySources` also adds a source where parallel circuits end, and where conductors outside every substation reach no source, load or second station. It is `BOUNDARY_UNCONFIRMED`. Other external nodes are [a later fix](lead-unmarked-external-node.md).

**Cost.** Where no network lies beyond, an `infeed` row must remove the source.

**Test.** `BoundarySourceTest.addsSourceWhereTwoCircuits*`.

**Rerun.** `two_circuits_on_outside_node.py` and its control held.
