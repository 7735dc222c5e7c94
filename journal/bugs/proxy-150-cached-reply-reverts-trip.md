# proxy-150: Polls of a lagging image reverted a trip at the SCADA

- **Found by:** The model-run test of the field.
- **Symptom:** A breaker closed, and tripped 9 s later. With a cache of 3 s and no quorum, the SCADA got CLOSED, OPEN, CLOSED as background
  data, and OPEN only 10.5 s later. The finder saw the same with a quorum and a cache of 7 s.
- **Cause:** The fix of [proxy-13](proxy-13-lagging-reply-repeats-trip.md) counted its 10 s from the event that showed a value, although a cache
  returns the value until its lag has passed since the event that replaced it. The same rule withheld the value of the latest event, which was the correction.
- **Fix:** `UnsentValues` counts from the replacement. The value of the latest event waits only within 10 s of an inherited event.
- **Cost:** If the event of a return to a replaced value is lost, the SCADA learns it up to 10 s after the replacement. That now also applies to a value
  whose own event is older than 10 s. A cache that lags by more than 10 s still shows the repetition.
- **Tests:** In `ProxyTransparencyTest`, `cacheLagCountsFromTheEventThatReplacesAValue` and
  `pollsRestoreTheValueOfTheLatestEventAfterACachedReplyToTheScada` failed without the fix and pass with it.
- **Rerun:** On a real cluster, the case without a quorum failed before the fix. After it, both cases and the control held, in one run each.
