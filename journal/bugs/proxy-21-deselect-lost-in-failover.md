# proxy-21: A deselect was lost in a failover

- **Found by:** The model-run test of the proxy.
- **Symptom:** After a confirmed deselect during a change of leader, the next select got `DEVICE_RESERVED`.
- **Cause:** `ProxyClient` sent each release once, and a new leader cancels abandoned selections only after it has waited for the gateways.
- **Fix:** The gateway sends its latest 1,024 releases of selects to each new leader, before its open requests.
- **Cost:** Up to 1,024 more small messages from a gateway at each change of leader or catalog. No protocol change.
- **Test:** `ProxyRequestMatchingTest.deselectSurvivesALeaderFailure` failed without the fix and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
