# console-17: Two operators stored one supply plan twice

- **Found by:** The model-run test of the console.
- **Symptom:** Both had the plan open, so neither saw the warning about duplicates.
- **Cause:** The warning was computed with the plan, and storing was unconditional.
- **Fix:** Each order is stored with `maxDuplicateCount`, the number of active orders with its title that the page had counted. The service
  rejects it if there are more. A first attempt checked again in the page, which two simultaneous confirmations both pass, and which took
  the user's own order for a duplicate after a lost reply.
- **Cost:** A new field at format level 4; below it there is only the warning. Such a request scans the active orders.
- **Test:** `OrderPreconditionTest.createsAnOrderOnlyWithinItsLimitOfDuplicates` and
  `OutdatedOrderCases.warnsOfASupplyPlanThatWasStoredMeanwhile` failed without the fix, and pass with it.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
