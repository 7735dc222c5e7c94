# operations-6: Renewing a certificate cut off clients or stations

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** The new certificate had no host names, and `ca.pem` lost a second authority.
- **Cause:** `--host` defaulted to none, and `ca.pem` was always overwritten.
- **Fix:** The hosts come from the renewed certificate. A bundle with this authority stays. A single other authority is still replaced,
  because appending would keep trusting a stolen one; several others are ambiguous, and get a message.
- **Cost:** None.
- **Test:** `MaintenanceProceduresTest.renewalKeepsHostsAndOtherAuthorities` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
