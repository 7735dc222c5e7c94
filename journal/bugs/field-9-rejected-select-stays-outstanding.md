# field-9: a rejected select did not fail at once after a release

**Found.** By the model-run test of the field. The permit stayed DISPATCHED for the operating time.

**Cause.** An operation that never reached its target made every later rejection ambiguous.

**Fix.** It does so only until its operating time has passed.

**Cost.** None.

**Test.** `Iec104PendingCommandTest.failsARejectedSelectAtOnceAfterAnEarlierCommandHasTimedOut`.

**Rerun.** Held: FAILED after 0.1 s.
