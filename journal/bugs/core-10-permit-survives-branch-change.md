# core-10: Permits survived the replacement of a line or transformer

- **Found by:** The model-run test of the core.
- **Symptom:** Permits to earth L1 and T1 earthed L2 and T2.
- **Cause:** A section's fingerprint lacks the ids of its branches.
- **Fix:** Activation also compares the branches and the location of the device. The fingerprint is unchanged, because old entries use it.
- **Cost:** Format level 4.
- **Test:** `MovedEquipmentTest.voidsAPermitWhoseLineIsReplaced` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
