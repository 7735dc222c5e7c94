# models-4: A split export lost the neighbor's infeed

**Found by** the model-run test of models and imports.

**Symptom.** Two EQ files of one utility reached one boundary point, and its live tie line could be earthed.

**Cause.** `BoundaryResolver` took each document for a side.

**Fix.** Only two `modelingAuthoritySet` values prove both sides; `EQUIVALENT_REPLACED` lists the omitted injections. Otherwise the source stays, as `BOUNDARY_UNCONFIRMED`, and the overlay can remove it with `infeed`.

**Cost.** A tie with both halves in files without distinct authorities needs an overlay row.

**Test.** `BoundarySourceTest.keepsInjectionUnlessTwoAuthoritiesReachBoundary` and `removesInjectionBetweenTwoHalvesOnlyByOverlay`.

**Rerun.** `split_export_loses_boundary_source.py` and its control held.
