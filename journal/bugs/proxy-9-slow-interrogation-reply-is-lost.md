# proxy-9: The data of a slow interrogation was dropped

- **Found by:** The model-run test of the proxy.
- **Symptom:** Two unlisted common addresses replied after 3 s. The first was terminated without data, and the second was never terminated.
- **Cause:** `RequestRelay` and `DataTransfer` each tracked one interrogation, which the next one replaced after 2 s of silence.
- **Fix:** `InterrogationRoutes` and `DataTransfer` track open interrogations by common address and qualifier.
- **Cost:** Connections with equal unterminated interrogations all get the data. If the RTU never terminates an unlisted address and
  includes it in polls, that data is relayed too. A later interrogation removes a route that has had no response for 60 s.
  The first fix counted those 60 s from the request, which lost the termination of a longer reply
  (`SystemAsduRelayTest.replyThatLastsOverAMinuteKeepsItsTermination`). The extra data cannot be avoided, because it names no request.
- **Test:** `ProxyRequestMatchingTest.slowReplyGoesToItsInterrogation` failed without the fix and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
