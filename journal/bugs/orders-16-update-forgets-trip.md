# orders-16: Changing a switch's kind forgot its trip

- **Found by:** The model-run test of orders and alarms.
- **Symptom:** An order closed it without a release.
- **Cause:** The history followed only points of equal kind.
- **Fix:** It follows the location, with the kind at the movement. A renaming lost the trip too, and has no provable successor, so such an
  update is rejected until the release.
- **Cost:** A snapshot field at format level 4.
- **Test:** `MovedEquipmentTest.keepsTheTripOfASwitchWhoseKindChanges`, like `keepsATripAndAWithdrawalUntilTheirRelease`, failed without the
  fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
