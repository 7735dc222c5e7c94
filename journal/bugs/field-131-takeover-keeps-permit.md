# field-131: A permit survived a trip and reclose during a takeover

- **Found by:** The model-run test of the fixes of the gateway.
- **Symptom:** The RTU sent both events only to the followed gateway, which died. 3.1.0 refused the dispatch.
- **Cause:** The fix of known bug 15 assumed that a standby receives every event.
- **Fix:** That part of the fix is undone: every takeover voids the permits of its station.
- **Cost:** Known bug 15 is open again. A needless refusal is the lesser fault.
- **Test:** `StandbyTakeoverTest.changeAndChangeBackThatDiedWithTheFollowedGatewayVoidsThePermit` failed without the fix, and passes with
  it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
