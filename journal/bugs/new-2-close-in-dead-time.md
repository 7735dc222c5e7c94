# new-2: A close in the dead time of an auto-reclose loaded a traveling disconnector

- **Found by:** A model-run test of 4.0.0.
- **Symptom:** The infeed of a traveling disconnector tripped. The close of the breaker behind it was dispatched, and the reclose loaded the disconnector.
- **Cause:** Trips after a dispatch counted only against openings, and only within the operating window.
- **Fix:** They count against every command until the disconnector's command ends. [Anticipating a reclose](../reclosing.md) has the design and its cost.
- **Test:** `RecloseWindowTest.refusesACloseInTheDeadTimeBehindATravelingDisconnector`. The physical histories have accidents without the clause.
- **Rerun:** `close_during_dead_time.py` and its control held on a real cluster.
