# orders-61: The reversal of an unstarted order closed tripped breakers

- **Found by:** The model-run test of the fixes of orders and alarms.
- **Symptom:** They had no release.
- **Cause:** The fix of orders-46 counted a breaker that was already open as moved.
- **Fix:** It applies only steps that move their switch.
- **Cost:** None.
- **Test:** `OrderReversalTest.doesNotReverseTheOpeningOfABreakerThatHasTrippedBeforeTheStart` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
