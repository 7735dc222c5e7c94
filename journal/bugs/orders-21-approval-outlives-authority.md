# An order stopped half done after its approver lost authority

- **Found by:** The model-run test of orders and plans.
- **Symptom:** An order stopped half done after its approver lost authority.
- **Cause:** Only the next step was checked.
- **Fix:** An order's approver needs authority for all remaining steps.
- **Cost:** None known.
- **Test:** `OrderApprovalTest.requiresANewApprovalIfTheApproverLosesAuthorityForALaterStep` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
