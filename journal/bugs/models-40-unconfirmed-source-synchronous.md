# models-40: A source that may not exist proved synchronism

- **Found by:** The model-run test of the imports.
- **Symptom:** An island was closed out of phase.
- **Cause:** The row for the class `boundary_source` also named the network of unconfirmed sources.
- **Fix:** They take it only once `infeed` is yes.
- **Cost:** Until then, closes towards them need a synchronizer.
- **Test:** `BoundarySourceTest.excludesUnconfirmedSourceFromExternalNetworkOfClass` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
