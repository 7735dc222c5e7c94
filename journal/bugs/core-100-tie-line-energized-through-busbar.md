# core-100: An order energized a withdrawn tie line through a dead busbar

- **Found by:** The model-run test of the core.
- **Symptom:** It closed the line's other breaker onto the dead busbar, and then that busbar's infeed.
- **Cause:** The fix of orders-80 doubted a source only up to the next breaker.
- **Fix:** A region whose sensors read only dead counts as unsupplied, whatever sources it reaches.
- **Cost:** Without a sensor that reads dead, a source behind a closed breaker still counts as a supply.
- **Test:** `OrderCircuitTest.refusesToEnergizeATrippedTieLineThroughADeadBusbar` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
