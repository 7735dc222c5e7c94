# proxy-7: Nobody could operate a station on its way back to shadow mode

- **Found by:** The model-run test of the proxy.
- **Symptom:** After one gateway had restarted with `shadow`, the SCADA's executes and the API both got `SHADOW_MODE`.
- **Cause:** The leader took the station as shadow if any linked gateway said so, while the active gateway still had every command checked.
- **Fix:** The active gateway's setup decides; without an active one, any does. A takeover that changes the mode emits a commissioning
  event. A relayed command is logged if the gateway that reports it is in shadow mode.
- **Cost:** Commands stay enforced and dispatched until the active gateway has restarted too. Events and pilot counters follow the new rule
  from format level 4.
- **Test:** `CommissioningTest.activeGatewayDecidesOnShadowModeWhileTheGatewaysDisagree` failed without the fix and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
