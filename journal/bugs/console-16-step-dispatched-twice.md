# console-16: Two tabs dispatched one step twice

- **Found by:** The model-run test of the console.
- **Symptom:** An opening got two DISPATCHED permits, and the first failed although the step succeeded.
- **Cause:** An opening preempts any permit of its device, also that of the same step.
- **Fix:** The service rejects an order's opening while that step has a DISPATCHED permit.
- **Cost:** The order can repeat the opening only once it is in doubt. An opening outside the order stays possible at once.
- **Test:** `OrderPreconditionTest.rejectsASecondOpeningForADispatchedStep` failed without the fix, and passes with it.
- **Rerun:** The find has no script, and was not repeated with two tabs.
