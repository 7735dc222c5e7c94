# orders-45: A new normal position hid a withdrawal

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** An order closed a withdrawn disconnector after a model update had made it normally open.
- **Cause:** Such a switch was never listed as open.
- **Fix:** A withdrawn switch is always listed.
- **Cost:** None.
- **Test:** `SwitchReleaseTest.keepsTheWithdrawalOfADisconnectorThatBecomesNormallyOpen` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
