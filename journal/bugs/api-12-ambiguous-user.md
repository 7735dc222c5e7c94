# api-12: An ambiguous user filter selected the first account

- **Found by:** The model-run test of the API.
- **Symptom:** Two accounts differed in a no-break space, and a filter found no decisions.
- **Cause:** Creation and filters compared names differently.
- **Fix:** Both use `NameKeys`. For existing look-alikes, an ambiguous filter gets status 400.
- **Cost:** None.
- **Test:** `RequestValidationTest.rejectsAUserWhoseNameDiffersOnlyInSpaces` failed without the fix, and passes with it. The filter for
  existing look-alikes has no test.
- **Rerun:** The case and its control held on a real cluster, in one run each.
