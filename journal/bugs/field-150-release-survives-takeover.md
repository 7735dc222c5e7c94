# field-150: A release survived a reclose and second trip during a takeover

- **Found by:** The model-run test of the field path.
- **Symptom:** A released breaker reclosed and tripped again. The RTU sent both events only to the followed gateway, which died. The release
  survived, and an order closed the breaker.
- **Cause:** The leader kept releases if the standby had reported without a gap. As in [field-131](field-131-takeover-keeps-permit.md), that
  assumes that a standby receives every event.
- **Fix:** Every takeover ends the releases of its IEC 104 station, from the first logged report of the standby, even an interim one. The leader no
  longer tracks since when a stream has been contiguous, or when it discarded a close.
- **Cost:** After a change of gateway, an operator must release a tripped breaker again before a plan or order closes it.
- **Tests:** `StreamMergerTest.endsAReleaseAtATakeoverAlthoughTheStandbyHadNoGap` and `InterimReportTest.endsTheReleaseEvenIfTheBreakerReturnsWithoutClosing`
  failed without the fix. They replace two tests that expected the release to survive. For the same reason, the `standby` case of
  `endsAReleaseIfARepeatedTripMayBeANewOne` has no takeover any more.
- **Rerun:** On a real cluster the release ended, and the order sent no command, in one run.
