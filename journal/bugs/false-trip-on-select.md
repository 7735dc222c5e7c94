# false-trip-on-select: At a DNP3 RTU that operates on the select, commanded openings counted as trips (fixed)

- **Found by** `COMMAND_RECORDS`, 115 times in one run of [the independent check](../independent-check.md). bb2bbdee then exempted those RTUs, which weakened the check. The exemption is gone.
- **Cause:** Over IEC 104 such an RTU proves its operation by a termination. DNP3 has none.
- **Fix:** `NO_SELECT` in answer to an operate that has directly followed its confirmed select takes that role, within 1 s and without a restart indication. A conforming RTU has no reason for that status.
  It is evidence for the movement only, and ends no command: a synchronizer may still be waiting.
- **A second reader** noted that an RTU may end a selection because the breaker has tripped. The first version, which counted from the select, would have hidden that trip. An opening from before the operate is now a trip in any case.
- **Remaining risk:** An RTU that drops a selection for another master, and whose breaker trips within 2 s, hides that trip. An accepted command that fails to move its breaker does so for its whole operating window.
- **Rejected:** Giving the simulated RTUs `directExecute`, which changes the workload and does not help behind a proxy. Learning the behavior from a motor drive's movement, which leaves each station's first openings wrong.
- **Test:** `Dnp3SimulationTest.commandedOpeningIsNoTripIfTheSelectOperates`.
