# An order continued after a breaker tripped that it had yet to open and close

- **Found by:** The model-run test of orders and plans (also history-7).
- **Symptom:** An order continued after a breaker tripped that it had yet to open and close.
- **Cause:** The trip only completed the opening.
- **Fix:** Every trip interrupts an order's pending close of that breaker.
- **Cost:** Needs format level 4.
- **Test:** `OrderCircuitTest.stopsAtTheTripOfABreakerThatItHasYetToOpenAndClose` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
