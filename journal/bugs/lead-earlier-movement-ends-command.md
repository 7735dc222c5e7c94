# A movement before the execute ended a command that could still act

**Found by** a model-run second reading of `PermitTable.hasEndedInOriginalPosition`.

**How it showed.** In the gateway's simulation, a breaker closed and tripped during the handshake of a synchronizing close, as in an
auto-reclose. The station then terminated the execute with its output pulse, and a poll showed the breaker open. The gateway reported
the command as ended while the synchronizer could still close. That report ends the operating window, so an opening that endangers the
close is accepted (`OpeningTest.commandThatEndedInItsOriginalPositionBlocksNoOpening`).

**Cause.** `SwitchOperation` took any event of the target position since the select as proof that ACTTERM followed the movement.

**Fix.** Only an event after the execute counts, and after its confirmation if the station sends one. For a synchronizing close, it must also precede ACTTERM.

An auto-reclose beside an early ACTTERM is [another bug](early-termination-reclose-ends-close.md).

**Cost.** If a station reports the target before ACTCON, or after the ACTTERM of a synchronizing close, and the breaker trips before a poll
shows it, the command stays pending for its operating time: 10 s, or 610 s if it synchronizes.

**Test.** `Iec104PendingCommandTest.endsASynchronizingCloseInItsOriginalPositionOnlyAfterItsOwnMovement` failed in three of its four cases;
the fourth is the control. `keepsOnlyASynchronizingClosePendingIfItsTerminationPrecedesACloseAndTrip` failed for the synchronizing close.

**Rerun.** On a real cluster, a scripted RTU closed and tripped the breaker during the select, and terminated the execute at once. The opening
of the held line's source breaker got `PERMIT_CONFLICT` (two runs), and that of the breaker's disconnector `DISCONNECTOR_UNDER_LOAD` (two runs). No build that has the bug was run.
