# models-80: A shared Ground was still accepted behind the breaker of a DC link or injection

- **Found by:** The model-run test of the fixes of imports and orders.
- **Symptom:** As in models-60.
- **Cause:** Its fix began only at AC boundaries.
- **Fix:** It begins at every source except a machine, which stops by opening its breaker.
- **Cost:** As for models-60.
- **Test:** `BoundarySourceTest.rejectsUnconfirmedSharedGroundBehindTheBreakerOfAnInfeed` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
