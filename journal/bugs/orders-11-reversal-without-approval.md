# A reversal that was stored in advance ran without approval

- **Found by:** The model-run test of orders and plans.
- **Symptom:** A reversal that was stored in advance ran without approval.
- **Cause:** Only its creation was checked.
- **Fix:** An order that undoes an approved one needs approval at its start, even if it was stored first.
- **Cost:** None known. A step that is dispatched at its order's cancellation counts as a movement of that order, even if it then fails
  (`requiresApprovalToUndoAStepThatEndsAfterTheCancellation`).
- **Test:** `OrderApprovalTest.requiresApprovalOfAReversalThatWasStoredInAdvance` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
