# operations-2: a restore forgot a running IEC 104 command

**Since 5.0.0,** [the replicated state](../scada-proxy.md#the-restore) replaces the fix below, and closes its open cases apart from backups below format level 4: `Iec104RestoreTest`, `RestoreWindowTest`. The rest describes the path of 4.0.0.

**Found.** By the model-run test of the operator's tools. After a restore or forced recovery, a disconnector opened beside a
pending synchronizing close.

**Cause.** Only the connection that sent a command knew it, and a new incarnation closes that connection.

**Fix.** Every gateway gets each command from the leader, and now keeps it in `RecentCommands` for its operating window. Snapshots
list those of earlier incarnations as pending, so it does not matter which gateway the new leader follows.

A gateway that restarted during the outage knows no command. The state now stores the time of the restore, and the leader sends `LastRestore` before a
gateway's first catalog. That gateway lists every switch as pending that a command from before its start and the restore could still move.
It cannot use the incarnation instead, because a new cluster takes that from the clock too.

**Still open.** A running gateway that missed the command, because it was cut off, reports the switch as known if the new leader follows it. It cannot tell its own
isolation from the outage, so only listing all switches after every restore would cover that. That would also apply to each forced recovery with healthy gateways, and was not built.
The same holds for a gateway that restarted shortly before the outage, once the permit of a pending command was COMPLETED; for gateways of 3.1.0; and for backups below format level 4.
The manual still asks for a wait.

**Cost.** After a restore, a breaker that was closed with `synchronize` in the last 622 s reads `COMMAND_PENDING` until then, even
if that close has ended. If a gateway started less than 42 s before, all its IEC 104 switches do so for the rest of that time, and its open breakers with a
synchronize address for the rest of 622 s. Tags that such a switch could violate, and model updates that remove it, are rejected meanwhile. One message and one snapshot component at format level 4.

**Test.** `Iec104PendingCommandTest.reportsACommandOfAnEarlierIncarnationForItsOperatingWindow`.
`Iec104RestoreTest.keepsTheSwitchUnknownForItsOperatingWindowIfTheGatewaysRestartedToo` failed without the second fix, and
`keepsTheSwitchUnknownIfOnlyAGatewayThatMissedTheCommandRemains` was the expected failure, and now passes. The first of these tests was deleted.

**Rerun.** Both methods held. With both gateways restarted too, the opening was dispatched after a restore without the second fix. With it, both methods held, in one run each.
