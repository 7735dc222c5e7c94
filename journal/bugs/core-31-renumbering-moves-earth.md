# core-31: Renumbered bays moved a portable earth

- **Found by:** The model-run test of model updates.
- **Symptom:** A close onto the earth was dispatched.
- **Cause:** The section kept the ids of its switches, which had all moved.
- **Fix:** A section moves if all its switches do.
- **Cost:** More updates get status 409.
- **Test:** `MovedEquipmentTest.keepsAHoldWithinItsBay`. Its fixture was corrected after the failing run, because it had left the loads in
  place.
- **Rerun:** The case held on a real cluster. Its control was not run again.
