# Known bug 15: A change of gateway left commands IN_DOUBT, and voids issued permits (partly open)

**Found by** the project's own fault simulation.

**Symptom.** A command ended IN_DOUBT although the gateway that sent it knew the result.

**Cause.** Once the leader followed the other gateway, it dropped the old one's command reports.

**Fix.** It logs the first acknowledgement, or `NOT_EXECUTED`, from the connection that the command names. That report has no order
relative to the followed readings, so the command explains no movement, and stays pending for its operating window.

**Cost.** `Telemetry.standbyCommands` at format level 4.

**Open.** A takeover still changes the station's section versions. A result that dies with its gateway stays unknown.

**Tests.** `GatewayChangeTest.logsTheResultThatAStandbyReports`. `issuedPermitSurvivesATakeoverByAGatewayThatMissedNothing` is the expected failure.

**Rerun.** It has no script of its own; see [delivery-1](bug-delivery-1-opening-lost-in-takeover.md).
