# core-44: An order never completed after a pending command on its last device

- **Found by:** The model-run test of the core.
- **Symptom:** The order stayed IN_PROGRESS without a remaining step.
- **Cause:** A command that ends after its permit emits no event, so no entry visited the order.
- **Fix:** `PermitTable` lists those devices for `OrderTracker`.
- **Cost:** None.
- **Test:** `PendingCommandTest.completesAnOrderWhoseLastDeviceHadAPendingCommand` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
