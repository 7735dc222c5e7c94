# console-3: Resume resolved a trip that the operator had not seen

- **Found by:** The model-run test of the console.
- **Symptom:** A second trip under the open dialog was recorded as resolved by that operator.
- **Cause:** `ResumeOrder` resolved every interruption.
- **Fix:** The dialog lists the causes and sends them as `expectedInterruptions`. The service rejects the request if there is another.
- **Cost:** A new field at format level 4. Until a cluster is at format level 4, the console omits the field, because the service would
  reject it.
- **Test:** `OutdatedOrderCases.resumesOnlyForTheCausesInTheDialog` failed without the fix, and passes with it. `OrderPreconditionTest`
  covers the service.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
