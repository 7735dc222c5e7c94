# Trips during a loss of the quorum were not recorded

Found by the model-run test of recorded histories. Up to 13 of 34 IEC 104 trips had no record after the followers had paused for 6 s.

**Cause.** The leader changed gateway while the backlogs were being read, and discarded the changes of both.

**Fix.** The leader merges both streams; see [history-2](history-2-takeover-loses-trip.md). The takeover is not delayed, because
openings would wait for it. Acknowledgements are still withheld without a leader, so that the station keeps its events.

**Cost.** None beyond those of history-2.

**Tests.** `StreamMergerTest.recordsTheBacklogThatTheFormerGatewaySendsToANewLeaderAfterATakeover`. The script and its control hold: 0 of 34
and 0 of 32 trips are missing.
