# operations-7: The hash of an audit was in no later export

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** The recorded hash could not be compared.
- **Cause:** Only the export of decisions had hashes.
- **Fix:** The journal export has a last column `hash`, and `verify` prints the last entry that has a journal record.
- **Cost:** One more column.
- **Test:** `JournalTest.exportsTheHashThatAnEarlierAuditReported` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
