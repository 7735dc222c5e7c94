# partial-log: The first part of a large event log replaces the standby's copy

**Removed** by [the owner path](../scada-proxy.md#the-proxy-on-the-owner-path), which copies no log between gateways: `EventSurvivalTest.largeBufferSurvivesTheRestartOfEveryProcess`. The rest describes the path of 4.0.0.

- **Found by:** A model-run review, and then shown in the simulation.
- **Symptom:** Without a quorum, a gateway with over 512 KiB of buffered events reconnects to the RTU, and is killed within the next round trips to the standby. The SCADA got the oldest
  2,000 of 4,424 events, although the standby had held all of them.
- **Cause:** A new connection writes a new generation, which is sent in parts of 2,000 ASDUs. `EventLog.applyUpdate` drops the previous generation at the first part.
- **Why it is open:** A part does not say that others follow, so the standby cannot keep its copy until the last one without a new field. No fix was attempted.
- **Test:** `EventSurvivalTest.largeLogSurvivesItsWriterOnlyAfterItsLastPart` is the expected failure, and has a control.
