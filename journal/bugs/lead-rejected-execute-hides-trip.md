# A trip after a rejected execute counted as the command's

**Found by** a model-run reading of `MovementEvidence`.

**Symptom.** An RTU confirmed the select of an opening, rejected the execute, terminated it positively, and did not move. A trip 5 s later had the cause `PERMIT`.

**Cause.** Those frames are the ones of an RTU that operates on the select, and the gateway credited the command for its whole operating window.

**Fix.** The gateway withdraws the credit when a poll, sent over 2 s after the termination, still shows the breaker closed.

**Cost.** At an RTU that operates on the select, a breaker that still reads closed then raises `TRIP` when it opens. A real trip before that poll cannot be told from the
command. Shadow mode has [its own fix](lead-shadow-rejected-execute-hides-trip.md).

**Test.** `Iec104PendingCommandTest.explainsOnlyAPromptOpeningAfterARejectedExecuteWithAPositiveTermination`.

**Rerun.** On a real cluster with a scripted RTU, one run each, the cause was `PERMIT` before the fix and `UNCOMMANDED` with it.
