# Two voters of different releases elected nobody while a third joined

**Removed** in 5.0.0, whose replicas reject peers from before 4.0.0. The code and the tests for those peers were deleted in 951a9144.

**Found by** a model-run review of the code.

**Symptom.** In the simulation, all three restarted, the voter with the heartbeats of 3.1.0 had the longest log, and no leader was
elected.

**Cause.** `Quorums.isVoteAllowed` demands of each witness a heartbeat that describes its log. A witness of this release demanded that
of itself, and never voted. A witness of an older release sends none, so the other voter never voted.

**Fix.** A witness skips itself. `WitnessProbes` asks an older witness for a pre-vote with the candidate's log position, and its grant
replaces the heartbeat.

**Cost.** One more round trip in such an election, with an existing message.

**Test.** `RollbackTest.electsACandidateOfAnOlderReleaseThatHasTheLongestLog` failed in both cases.
`deniesACandidateOfAnOlderReleaseTheVoteThatTheWitnessWouldDeny` now also runs with an older witness, and shows that an outdated
candidate still gets no vote.

**Rerun.** There is no script; it was not run against a real 3.1.0.
