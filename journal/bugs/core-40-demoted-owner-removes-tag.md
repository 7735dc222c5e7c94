# core-40: An owner without authority could remove a tag

- **Found by:** The model-run test of the core.
- **Symptom:** A user who had become a VIEWER removed a hold.
- **Cause:** Only ownership was checked.
- **Fix:** A removal needs authority in one of the stations of the tag, as joining it does.
- **Cost:** Two administrators must remove such an owner.
- **Test:** `HoldTest.keepsTheHoldOfAnOwnerWhoMayNoLongerOperate` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
