# core-4: An override survived a model update

- **Found by:** The model-run test of the core.
- **Symptom:** It opened a breaker in a station where its users had no authority.
- **Cause:** Activation left overrides open, and old refusals could be overridden.
- **Fix:** Activation voids overrides beside a change, and stores its version. An earlier refusal cannot be overridden.
- **Cost:** A snapshot field at format level 4. After any update, a refused command must be repeated before its override.
- **Test:** `MovedEquipmentTest.voidsOnlyAnOverrideBesideAChangeAndRejectsAnEarlierRefusal` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
