# Known bug 15: A change of gateway left commands IN_DOUBT, and voided issued permits

**Found by** the project's own fault simulation.

**Symptom.** A command ended IN_DOUBT although the gateway that sent it knew the result. Every takeover voided the station's issued permits.

**Cause.** Once the leader followed the other gateway, it dropped the old one's command reports. The snapshot of another epoch counted as a gap, in which any point may have changed.

**Fix.** The leader logs the first acknowledgement, or `NOT_EXECUTED`, from the connection that the command names. That report has no order
relative to the followed readings, so the command explains no movement, and stays pending for its operating window.

If the leader has read the standby's stream without a gap since the last logged watermark, a takeover changes only the sections of the points
that differ, or for which the standby reported a change from 2 s before that watermark.

**Cost.** `Telemetry.standbyCommands` and `changedPointsByStation` at format level 4.

**No fix is possible** where no gateway observed the gap: with a single active connection, or a standby that connected later. A change and a change back
in it would go unnoticed, so permits are still voided. So they are if the leader changed at the same time, because the new one has not read the standby's
earlier reports. A result that dies with its gateway stays unknown.

**Tests.** `GatewayChangeTest.logsTheResultThatAStandbyReports`, and `StandbyTakeoverTest.issuedPermitSurvivesIfTheStandbyMissedNothing`, which was an expected failure.
Two tests beside it check that a change and a change back, and a late standby, still void the permit.

**Rerun.** It has no script of its own; see [delivery-1](bug-delivery-1-opening-lost-in-takeover.md).
