# In shadow mode, a trip after a rejected execute counted as the relayed command's

- **Found by:** A model-run reading during [the fix for enforced commands](lead-rejected-execute-hides-trip.md).
- **Symptom:** An RTU confirmed a select, rejected the execute and terminated positively. A trip 4 s later had the cause `RELAYED_COMMAND`.
- **Cause:** The proxy reported these frames as an unconfirmed execute, which counts for its whole operating window.
- **Fix:** It adds the response `SELECT_TERMINATED`. Such a command explains no opening of a breaker that was known to be closed over 2 s later.
- **Cost:** One more log entry for such a command, and one more constant and component at format level 4. A trip before that reading still counts as the command's.
- **Test:** Three cases of `ShadowVerificationTest.terminationShowsThatTheOutstationOperatesOnTheSelect` failed without the fix.
- **Rerun:** Not run on a real cluster.
