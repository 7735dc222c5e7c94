# proxy-6: The termination of a relayed command went to another connection

- **Found by:** The model-run test of the proxy.
- **Symptom:** A second connection selected a travelling disconnector, was rejected, and then got the first one's termination.
- **Cause:** `RequestRelay` kept only the latest link for each type and address.
- **Fix:** `ResponseRoutes` keeps each request and its phase. It ranks them by mirrored octets, age, originator address and S/E bit. A plain
  queue would shift all later responses after a request that the RTU discards. The routes of a closed connection remain, and absorb its
  responses.
- **Cost:** A scan of at most 1,024 routes for each relayed request and response; not measured. If the RTU discards one of two identical
  requests within 5 s, the confirmation goes to the older one. That stays open, with a test that is expected to fail: the RTU's
  answer is the same whichever it discarded, and marking a request would change the SCADA's frames.
- **Test:** `ProxyRequestMatchingTest.terminationGoesToTheConnectionOfTheAcceptedExecute` failed without the fix and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
