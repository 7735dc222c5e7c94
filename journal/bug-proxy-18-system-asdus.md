# proxy-18: Some ASDUs of types 100 and 103 were not relayed

- **Found by:** The model-run test of the proxy.
- **Symptom:** The proxy rejected the deactivation of an interrogation and a private qualifier, and dropped a spontaneous clock report.
- **Cause:** `RequestRelay` admitted only activations with a standard qualifier, and an unrouted type 103 counted as a late response.
- **Fix:** All are relayed. The deactivation of a running interrogation is sent at once, and its positive confirmation ends the poll that
  the interrogation had replaced. Any other deactivation replaces the next poll, because a station may answer it like an activation, and an
  unexpected reply closes the connection.
- **Cost:** A station that does not answer such a deactivation at all now causes a poll timeout, and so a reconnection.
- **Test:** `SystemAsduRelayTest`: nine cases failed without the fix and pass with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
