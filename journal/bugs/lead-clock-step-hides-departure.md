# A backward clock step hid a departure from an ended order

- **Found by:** The model-run test of the core, as a lead from reading.
- **Symptom:** A step whose device had left its position again kept its earlier, resolved interruption.
- **Cause:** Wall times were compared for their order.
- **Fix:** Any other time marks the departure.
- **Cost:** None known.
- **Test:** `OrderApprovalTest.marksADepartureAfterTheWallClockHasSteppedBack` failed without the fix, and passes with it.
- **Rerun:** There is no script.
