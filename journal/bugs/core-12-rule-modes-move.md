# core-12: A model update passed rule modes to another switch

- **Found by:** The model-run test of the core.
- **Symptom:** A reused id earthed a live busbar in another station.
- **Cause:** Only the existence of the id was checked.
- **Fix:** Rule modes, dispatched commands, steps of orders and sensor suspensions use the location test of core-5.
- **Cost:** More updates get status 409. Ending a suspension needs format level 4.
- **Test:** `MovedEquipmentTest.keepsRuleModesOnTheirSwitch`, like the cases for the other three, failed without the fix, and passes with
  it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
