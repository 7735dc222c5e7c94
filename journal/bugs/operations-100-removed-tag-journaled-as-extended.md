# operations-100: A tag that administrators removed was journaled as EXTENDED

- **Found by:** The model-run test of the operators' tools.
- **Symptom:** After `removeTagOwner`, the filter REMOVED found nothing, in the records of 3.1.0 too.
- **Cause:** The fix of core-9 took every tag event that was no reply for an extension.
- **Fix:** The record follows the owners and the change that caused it.
- **Cost:** None. Records are derived when they are read.
- **Test:** `JournalTest.recordsTheRemovalOfATagOwnerByAdministrators` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
