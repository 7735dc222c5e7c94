# operations-2: a restore forgot a running IEC 104 command

**Found.** By the model-run test of the operator's tools. After a restore or forced recovery, a disconnector opened beside a
pending synchronizing close.

**Cause.** Only the connection that sent a command knew it, and a new incarnation closes that connection.

**Fix.** Every gateway gets each command from the leader, and now keeps it in `RecentCommands` for its operating window. Snapshots
list those of earlier incarnations as pending, so it does not matter which gateway the new leader follows. A gateway that
restarted, or never got the command, still cannot know it; the manual asks for a wait then.

**Cost.** After a restore, a breaker that was closed with `synchronize` in the last 622 s reads `COMMAND_PENDING` until then, even
if that close has ended.

**Test.** `Iec104PendingCommandTest.reportsACommandOfAnEarlierIncarnationForItsOperatingWindow`.

**Rerun.** Both methods held.
