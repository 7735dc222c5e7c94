# A restarted station ended a command whose drive could still run

**Found by** a model-run review of the code.

**Symptom.** After the restart of a station-link adapter, an auto-reclose completed an acknowledged synchronizing close, and a
conflicting close was permitted at once. A single contact can do the same.

**Cause.** A new epoch that did not know the command ended it, on the assumption that only a release could then end the permit. A
reading of the target does so too.

**Fix.** An acknowledged command stays pending for its operating window, unless the permit is released before the new epoch reports.
Commands are pending only from format level 4 on.

**Cost.** Such a command can conflict with others until its window ends, also after a later release.

**Test.** `PendingCommandTest.protectsAnAcknowledgedCommandThatShowsItsTargetAfterARestartOfTheStation` failed before.

**Rerun.** There is no script; it was not run on real processes.
