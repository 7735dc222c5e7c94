# proxy-22: A later local operation lifted WRONG_DEVICE_MOVED

- **Found by:** The model-run test of the clients and connectors.
- **Symptom:** A breaker's output drove a disconnector. 70 s later the crew opened the breaker locally, which restored its verification, and
  the next command opened the disconnector under load again.
- **Cause:** Since format level 3, any arrival of the commanded switch withdrew the suspicion.
- **Fix:** At level 4 the arrival withdraws it unless the switch was still known to be in its original position 15 s (hidden travel) after
  the operating window. The measure is the last watermark before the switch left that position, not the time of the report. So a slow drive,
  a late report and a silent station still withdraw it, and so does a later command that moves the switch. Comparing the arrival's log time
  with a deadline, as level 2 does, would keep openings locked after those.
- **Cost:** A drive that starts later than that needs a new verification. A local operation within the limit (37 s for a breaker, 57 s for a
  disconnector, at the default `maxCommandDelayMs`) or during an outage cannot be told from the command, and still lifts the lock.
- **That remainder is as specified.** The rule is "Withdraw this if the commanded switch reaches its target". Take a correctly wired slow drive beside
  an unrelated trip, and a miswired output followed by a local operation: within the limit, or across an outage, both give the same reports. Keeping the
  lock would break that rule in the first case, and refuse the openings of two healthy breakers with no override.
- **Test:** `CommissioningTest.keepsTheSuspicionAfterALaterLocalOperationOfTheCommandedSwitch` failed without the fix and passes with it.
  `withdrawsTheSuspicionWhenTheCommandedSwitchArrives` expected the withdrawal after 61 s of fresh readings, which is the bug. It keeps that
  case for level 3, and has four late arrivals for level 4.
- **Rerun:** The case and its control held on a real cluster, in one run each.
