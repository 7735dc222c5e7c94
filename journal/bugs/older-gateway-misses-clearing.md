# A gateway of 3.1.0 missed the clearing of its alarm

- **Found by:** A model-run review of the fix of [field-152](field-152-withdrawal-discards-event.md), which caused it.
- **Symptom:** With upgraded replicas and gateways of 3.1.0, a point stayed unknown after two operators had cleared `REPLY_CONTRADICTS_EVENT`.
- **Cause:** The leader appended the cleared alarm to the list of active ones. The older gateway ignores an alarm's state.
- **Fix:** A gateway that raised the alarm first gets the list without it, as in 3.1.0.
- **Cost:** One more message for each clearing.
- **Test:** `AlarmClearingMessageTest` failed without the fix, and passes with it.
- **Rerun:** On a real cluster with both gateways on 3.1.0, the point was unknown 6 s after the clearing before the fix, and known with it, in one run each.
