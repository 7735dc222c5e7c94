# models-1: A DC boundary point in one EQ file became an AC conductor

**Found by** the model-run test of models and imports.

**Symptom.** A close between two networks that only a DC link joins was dispatched, out of phase.

**Cause.** `BoundaryResolver` separated the ends only if several documents had a conductor at the point.

**Fix.** Every conductor at a DC boundary point gets its own end and source, whatever the documents. A load or shunt there is repeated at each end. An earth or sensor there is an error, because its side is unknown.

**Cost.** Two circuits of one side count as unsynchronized until rows for their ids give them one `external_network`.

**Test.** `BoundarySourceTest.separatesDcBoundaryWithinOneDocument` and `rejectsEarthOnUnknownSideOfDcBoundary`.

**Rerun.** `dc_link_makes_networks_synchronous.py` and its control held.
