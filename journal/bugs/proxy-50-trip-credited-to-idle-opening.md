# proxy-50: A relayed opening of an open breaker explained a later trip

- **Found by:** The model-run test of the field fixes.
- **Symptom:** In shadow mode the SCADA opened a tripped breaker. It was reclosed on site and tripped again within the command's operating
  window. No alarm was raised, and that trip verified the address.
- **Cause:** A relayed execute was awaited until its switch arrived in the target position, even if it was already there.
- **Fix:** At format level 4, a movement away from the target position that no command explains ends an execute, if a reading after
  the execute still showed the target position. Otherwise the movement may have come first, so the execute remains but cannot verify.
- **Cost:** An RTU that carries an opening out only after a later reclose, raises a trip alarm.
- **Test:** Both cases of `CommissioningTest.openingOfAnOpenBreakerDoesNotVerifyItAfterAReclose` failed without the fix, and
  `ShadowVerificationTest.unconfirmedOpeningOfAnOpenBreakerDoesNotExplainATripAfterAReclose` with a first version that required a confirmation.
- **Rerun:** The case and its control held, on a real cluster.
