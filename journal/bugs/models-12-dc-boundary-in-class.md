# models-12: A class row made a DC boundary synchronous with the AC neighbor

**Found by** the model-run test of the field interfaces and imports.

**Symptom.** After the starter overlay's question about `boundary_source` was answered, an island that a DC link feeds could be paralleled without synchronization.

**Cause.** DC and AC boundary sources shared that class.

**Fix.** DC boundaries have the warning `DC_BOUNDARY_SOURCE`, and take `external_network` only from a row for their id. `NULL`, `nil` and `NaN`, which also made sources synchronous, are rejected as names.

**Cost.** None.

**Test.** `BoundarySourceTest.excludesDcBoundaryFromExternalNetworkOfClass` and `OverlayTest.rejectsInvalidRows`.

**Rerun.** `dc_boundary_in_synchronous_class.py` and its control held.
