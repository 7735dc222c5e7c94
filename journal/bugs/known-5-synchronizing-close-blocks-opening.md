# known-5: A synchronizing close blocks an opening for ten minutes (partly open)

**Found by** the model-run reproduction of the documented limits.

**Symptom.** A synchronizing close onto a held line was dispatched as its station turned silent. The opening of the line's source breaker was refused for its whole window.

**Cause.** A dispatched permit blocked for its operating window, which includes the synchronizer's 600 s, unless the permit ended.

**Fix.** The window also ends when the command's own epoch reports that it has ended, and the switch reads its original position: a drive that
stopped without effect, or a close that tripped at once. The permit stays outstanding against other commands. `NOT_EXECUTED` and an
arrival already ended the permit. A restart, a 3.1.0 gateway's acknowledgement, and an IEC 104 termination without a movement prove nothing.

**Open: no proof exists while the station is silent.** Take two executions. In one the close never arrived. In the other the station
accepted it, and its synchronizer closes nine minutes later. The service receives nothing in either, so it must answer the opening alike.
In the second, the opening makes the line dead, the crew tests it, and the close energizes it. An opening of the synchronizing breaker
does not help: its delivery is equally unknown. A release needs a fresh reading. Once the station reports, the repeated command gets its status within 3 s.

**Cost.** Fewer refusals, from format level 4.

**Tests.** `OpeningTest.commandThatEndedInItsOriginalPositionBlocksNoOpening` failed without the fix, and `commandThatMayStillActBlocksAnOpening`
guards its limits. `synchronizing_close_blocks_opening.py` is the expected failure.

**Rerun.** That script still shows the block, and its control held. The fixed case held on a real cluster in two runs: a scripted station on the
station link ended the close without a movement, and the opening was permitted 2 s later. While its synchronizer still waited, the opening was refused. A build without the fix refused both.
