# A schedule waited for another close of its breaker, and reclosed the trip

- **Found by:** A model's reading of the code, confirmed on a real cluster.
- **Symptom:** `schedule run` began while another operator's close of the same breaker was DISPATCHED. That close tripped after 60 ms,
  and the run closed the breaker again, in two of two runs. `orders run` was refused, because the trip was not released.
- **Cause:** The [wait for drives](api-100-run-stops-at-foreign-drive.md) also covered `DEVICE_RESERVED` by the same command. A schedule does not check for trips.
- **Fix:** A schedule's close does not wait for another close of its device, so it is refused at once.
- **Cost:** The run also ends if that close would have failed. A schedule still closes a breaker that has tripped before its step is sent,
  also while it waits for an earlier step.
- **Test:** `SinglePointStepsTest.doesNotWaitForAnotherCloseOfTheSameBreakerWhichMayTrip` failed without the fix, and passes with it.
- **Rerun:** The run was refused with `DEVICE_RESERVED`, and the outstation got one close, in one run. The console was not tried; it runs only orders.
