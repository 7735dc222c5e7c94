# An auto-reclose ended a synchronizing close whose handshake had failed

- **Found by:** A model-run reading of [an earlier fix](lead-earlier-movement-ends-command.md).
- **Symptom:** An RTU that operates on the select rejected the execute, and terminated with its output pulse. After a close, a trip and another close,
  the gateway reported the command's end, although the synchronizer could still act.
- **Cause:** In the phase `ABORTED`, a movement after ACTTERM counted as proof that ACTTERM had followed the movement.
- **Fix:** Both phases record a termination through one method, so only an earlier movement counts.
- **Cost:** Such a close stays pending for its operating time, 610 s.
- **Test:** `Iec104PendingCommandTest.endsAnAbortedSynchronizingCloseOnlyIfItsTerminationFollowedAMovement` failed without the fix; its other case is the control.
- **Rerun:** Not run on a real cluster.
