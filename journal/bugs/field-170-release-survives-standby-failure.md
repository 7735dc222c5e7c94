# field-170: A release survived a reclose and second trip during a standby's failure

**Since 5.0.0,** the open case and its expected failure apply only to gateways of 4.0.0 during an upgrade. [The owner path](../field-path.md) merges no streams. The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the field path.
- **Symptom:** A released breaker reclosed and tripped again. The RTU sent both events only to the standby gateway, which died. The release
  survived, and an order closed the breaker.
- **Cause:** The fix of [field-150](field-150-release-survives-takeover.md) ended releases at a takeover, and a standby's failure causes none.
- **Fix:** From format level 4, the loss of a standby's link ends the releases of its IEC 104 station, if the standby has reported on that link. The
  log does not show whether a standby polls, so a new leader assumes it of every existing link.
- **Cost:** After a polling standby has lost its link to the station or the leader, an operator must release a tripped breaker again before a plan or
  order closes it. With a single active connection, that applies only to a link that was active or predates the leader.
- **Tests:** `StreamMergerTest.endsAReleaseIfAPollingStandbyLosesItsLink` failed without the fix in its 3 cases. Two controls keep the release: a standby
  without a stream, and a followed gateway that reconnects without a gap.
- **Rerun:** On a real cluster the release ended, and the order sent no command, in one run. The control held too.
- **Still open:** The release holds while the standby hangs, until its link is logged as lost. It also holds if the standby restarts and
  reconnects while there is no leader, so that no loss is logged.
  `StreamMergerTest.endsAReleaseIfAStandbyFailsWithoutALoggedLossOfItsLink` shows both cases, and is expected to fail. Neither was run on a real cluster.
