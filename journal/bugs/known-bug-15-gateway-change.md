# Known bug 15: A change of gateway left commands IN_DOUBT, and voids issued permits (partly open)

**Since 5.0.0,** a [planned handover](../field-path.md#planned-handover) keeps the permits (`HandoverSimulationTest`). Any other takeover voids them, and ends the releases. A replaced owner closes its connection without reading the confirmation
of a running command, which can then stay IN_DOUBT. The fix below is that of 4.0.0.

**Found by** the project's own fault simulation.

**Symptom.** A command ended IN_DOUBT although the gateway that sent it knew the result. Every takeover voided the station's issued permits.

**Cause.** Once the leader followed the other gateway, it dropped the old one's command reports. The snapshot of another epoch counted as a gap, in which any point may have changed.

**Fix.** The leader logs the first acknowledgement, or `NOT_EXECUTED`, from the connection that the command names. That report has no order
relative to the followed readings, so the command explains no movement, and stays pending for its operating window.

**Cost.** `Telemetry.standbyCommands` at format level 4.

**Open.** A takeover voids the station's permits. An attempt kept those whose points a standby had not seen change. It was undone, because an RTU may send
an event to one connection only ([field-131](field-131-takeover-keeps-permit.md)), and the standby cannot tell that from no event. A result that dies with its gateway stays unknown.

**Tests.** `GatewayChangeTest.logsTheResultThatAStandbyReports`. `StandbyTakeoverTest.takeoverVoidsAPermitAlthoughNothingHasChanged` is the expected failure.
