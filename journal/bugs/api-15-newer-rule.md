# api-15: The client could not read the mode of a newer rule

- **Found by:** The model-run test of the API.
- **Symptom:** `interlock rules` exited with 2.
- **Cause:** `RuleModes` rejected the substitute `UNRECOGNIZED` in its constructor.
- **Fix:** Only the validation of input rejects it.
- **Cost:** Several newer rules appear as one.
- **Test:** `ClientFailoverTest.readsTheModeOfANewerRule` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
