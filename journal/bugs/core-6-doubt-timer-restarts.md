# core-6: each leader change restarted the timer for IN_DOUBT

**Found.** By the model-run test of the core: IN_DOUBT came after 64 s instead of 34 s.

**Cause.** `getDoubtTimeMs` and `isDeadlinePassed` ignored `creditedMs`.

**Fix.** Both subtract it. A new leader still waits 4 s for the gateways.

**Cost.** Format level 4.

**Test.** `PendingCommandTest.creditsTheTimeBeforeALeaderChangeToTheTimeoutForInDoubt`.

**Rerun.** Held: 34.3 s.
