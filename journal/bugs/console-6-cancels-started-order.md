# console-6: Reject cancelled an order that had started meanwhile

- **Found by:** The model-run test of the console.
- **Symptom:** **Reject** and **Cancel my unstarted orders** cancelled an order halfway.
- **Cause:** Both sent an unconditional DELETE.
- **Fix:** Every cancellation from the console has the `expectedState` that its dialog was opened on, and the service rejects it in another
  state.
- **Cost:** A new field at format level 4. Until a cluster is at format level 4, the console omits the field, because the service would
  reject it.
- **Test:** `OutdatedOrderCases.rejectsNoOrderThatHasStartedMeanwhile` and `OutdatedOrderCases.cancelsNoStartedOrderWithTheUnstartedOnes`
  failed without the fix, and pass with it. `OrderPreconditionTest` covers the service.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
