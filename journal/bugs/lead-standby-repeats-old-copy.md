# A standby repeated an old copy of the event buffer

- **Found by:** A model-run reading of the event replication, and then reproduced in simulation.
- **Symptom:** A standby was cut off for a minute, and returned after the leader and the active gateway had failed. The SCADA got an OPEN event again, after the later CLOSED.
- **Cause:** A copy's age counted only without a leader. A new leader had no log with which to replace it.
- **Fix:** An update says whether a connected SCADA has been sent all events of the log. Such a copy is neither passed on nor continued after 5 s without a source of updates.
- **Not changed:** A copy with events that an absent SCADA had not been sent is kept. It may be the only one, and nothing shows whether that SCADA has connected since.
  Polls correct a repeated status after 10 s.
- **Cost:** `EventLogUpdate.isTransmitted`. Up to k events that a hung SCADA was sent, but never read, are lost with such a copy.
- **Test:** `EventSurvivalTest.standbyDoesNotRepeatAnOldCopyThatTheMasterWasSent` failed without the fix.
- **Rerun:** The lead has no script.
