# proxy-20: A refused execute was confirmed positively

- **Found by:** The model-run test of the proxy.
- **Symptom:** Two connections sent the same direct execute in one millisecond. One was refused, but both were confirmed positively.
- **Cause:** `SwitchCommands.acceptDelivery` of every connection matched the delivery by device, action and deadline.
- **Fix:** The distinct deadline (see proxy-1) identifies one request, and only its id is confirmed.
- **Cost:** As for proxy-1.
- **Test:** `ProxyRequestMatchingTest.refusedExecuteOfAnotherConnectionIsConfirmedNegatively` failed without the fix and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
