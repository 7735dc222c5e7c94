# An auto-reclose was credited to a command that had already moved its breaker

**Found by** a model-run review of the code.

**Symptom.** At an RTU with neither ACTCON nor ACTTERM, a breaker closed and tripped between two polls. The gateway reported the later
auto-reclose as the movement of the command.

**Cause.** The gateway acknowledges such a command only when a poll shows the target. `MovementEvidence` still held the evidence from
the execute, although the stream had reported a movement since.

**Fix.** Any movement to the target that precedes the acknowledgement ends that evidence. A later ACTCON evaluates the position anew.

**Cost.** Both closes count as uncommanded. Nothing shows that such an RTU had accepted the command at the first one.

**Test.** `Iec104PendingCommandTest.explainsNoAutoRecloseAtAStationThatConfirmsNoExecute` failed before.

**Rerun.** There is no script; it was not run on real processes.
