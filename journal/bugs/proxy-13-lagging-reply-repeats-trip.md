# proxy-13: Polls of a lagging image showed the SCADA a second trip

- **Found by:** The model-run test of the proxy.
- **Symptom:** After a trip and reclose, the SCADA got OPEN and CLOSED again as background data.
- **Cause:** `UnsentValues` relayed any value that had changed between two replies.
- **Fix:** A status value that an event has shown within 10 s waits until then, and is relayed only if the replies still have it.
- **Cost:** If the event of a return to such a value is lost, the SCADA learns it up to 10 s later. A cache that lags more still shows the
  repetition. Measurements are not delayed.
- **Test:** `ProxyTransparencyTest.laggingReplyRepeatsNoReplacedEventUnlessItPersists` failed without the fix and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
