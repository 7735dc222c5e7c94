# proxy-51: In shadow mode, each opening at an RTU that operates on the select was a trip

- **Found by:** The model-run test of the field fixes. 3.1.0 does not have it.
- **Symptom:** The RTU confirmed the select, operated, rejected the execute and terminated with success. The movement was `UNCOMMANDED`.
- **Cause:** At format level 4 a rejected execute explains no movement, and positive terminations were not reported.
- **Fix:** After a confirmed select, `RelayReporter` reports a positive termination as an unconfirmed execute if none is awaited, and omits a
  rejection that follows it. That explains the movement and verifies nothing.
- **Rejected:** Letting the select explain a movement. It would hide a trip at every RTU while an operator holds a select.
- **Cost:** At most one more log entry for such a command. Without a termination before the next poll, the opening still counts as a trip.
- **Test:** Three cases of `ShadowVerificationTest.terminationShowsThatTheOutstationOperatesOnTheSelect` failed without the fix.
- **Rerun:** The case and its control held, on a real cluster.
