# proxy-25: A command at the synchronize address verified the command address

- **Found by:** The model-run test of the proxy.
- **Symptom:** A later opening drove a disconnector under load.
- **Cause:** Any relayed command verified the whole row.
- **Fix:** Only one at the command address does.
- **Cost:** Format level 4.
- **Test:** `CommissioningTest.doesNotVerifyARowByItsSynchronizeAddress` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
