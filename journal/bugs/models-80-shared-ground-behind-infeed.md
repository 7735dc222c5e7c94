# models-80: A shared Ground was still accepted behind the breaker of a source

- **Found by:** The model-run test of the fixes of imports and orders.
- **Symptom:** As in models-60.
- **Cause:** Its fix began only at AC boundaries.
- **Fix:** The import fails wherever any source can reach such an earth. A first fix spared machines behind a breaker, which left a stopped
  machine whose breaker was closed locally, and every infeed of an IIDM file, which is a generator there (models-100).
- **Cost:** As for models-60. Only a part of the grid without a source keeps the unconfirmed form.
- **Test:** `BoundarySourceTest.rejectsUnconfirmedSharedGroundBehindTheBreakerOfAnInfeed` failed without the fix, and passes with it. Two
  tests of `LossyExportTest` now expect the rejection, and check the unconfirmed form without a source.
- **Rerun:** The case and its control held on a real cluster, in one run each.
