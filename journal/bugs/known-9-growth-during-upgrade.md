# Replicas of 2.0.0 recovered two voters without their witness

**Removed** in 5.0.0, whose replicas reject peers from before 4.0.0. The code and the tests for those peers were deleted in 951a9144.

**Found by** an earlier model-run review.

**How it showed.** By reading: while a cluster grows from two voters to three, one rolled-back disk can lose committed entries.

**Cause.** A candidate of 2.0.0 asks only the other voter, although the learner may have been promoted and hold later commits.

**Fix.** The voter checks for such a candidate (`Quorums.isVoteAllowed`). If either is suspect, it grants its vote only if each
witness is connected, and its heartbeat proves that it is not ahead of the candidate.

**Still open.** If both voters run 2.0.0, no code of this release takes part in their election. The joining replica could only
refuse its promotion. Voters of 3.1.0 look the same to it, so that would also stall every disk replacement during an upgrade.
`RollbackTest.keepsTheCommitsOfAThirdVoterThatJoinedTwoOfAnOlderRelease` is the expected failure. It runs no code of 2.0.0: a witness that
refuses no vote stands for one that is not asked. With the actual witness, the same run keeps all commits.

**Cost.** Heartbeats do not distinguish 2.0.0 from 3.1.0. An older witness is [asked instead](lead-mixed-releases-elect-nobody.md).

**Test.** `RollbackTest.deniesACandidateOfAnOlderReleaseTheVoteThatTheWitnessWouldDeny`, with a scripted candidate; it fails
without the fix.

**Rerun.** There is no script; it was not run against a real 2.0.0.
