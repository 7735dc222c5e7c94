# api-14: Silent connections evaded the connection limit

- **Found by:** The model-run test of the API.
- **Symptom:** One address held 16,220 connections, and the replica stopped at its next snapshot.
- **Cause:** Vert.x reports a connection only after its handshake or first bytes.
- **Fix:** `ConnectionLimiter` counts on the listening channel. The cluster's TLS ports had a limit for each address but no total, and now
  have one of 4,096 handshakes.
- **Cost:** It extends a class of Vert.x that is not public API.
- **Test:** `ConnectionLimiterTest`, like `HandshakeLimiterTest.limitsPendingHandshakesOfAllAddresses`, failed without the fix, and passes
  with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
