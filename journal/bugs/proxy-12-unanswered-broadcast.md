# proxy-12: The next connection repeated an unanswered broadcast

- **Found by:** The model-run test of the proxy.
- **Symptom:** With two gateways, only the SCADA's third connection got a reply to its broadcast interrogation.
- **Cause:** The flag belonged to one gateway, and was set when its connection closed, which is after the takeover.
- **Fix:** The flag is part of the replicated event log (see [known bug 10](known-bug-10-buffered-events.md)), and is set while the
  reply is outstanding. It still holds for one connection only: a link failure during a broadcast looks the same, and a permanent fallback
  would hide unlisted common addresses for good.
- **Cost:** Needs format level 4 and a leader. After each later reconnection, such an RTU costs the SCADA one more connection.
- **Test:** `ProxyTransparencyTest.outstationThatIgnoresABroadcastIsInterrogatedByCommonAddress` allowed one failure for each gateway, and
  now allows one in all. It failed without the fix and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
