# proxy-18: Some ASDUs of types 100 and 103 were not relayed

- **Found by:** The model-run test of the proxy.
- **Symptom:** The proxy rejected the deactivation of an interrogation and a private qualifier, and dropped a spontaneous clock report.
- **Cause:** `RequestRelay` admitted only activations with a standard qualifier, and an unrouted type 103 counted as a late response.
- **Fix:** Private qualifiers and clock reports are relayed.
- **With `mirrorsOriginator`,** a deactivation is relayed between polls, because no reply to it can count for one: `MirroredOriginatorTest`.
- **Open:** Otherwise the deactivation is still rejected. Relaying it was [unsafe](proxy-71-deactivation-makes-old-reply-fresh.md), and was undone.
- **Rejected:** Dating replies by the oldest request that they can answer, as for [proxy-100](proxy-100-unlisted-interrogation.md). If the RTU ignores the
  request, that ends with a pause, which assumes that the RTU's delay does not double meanwhile. Rejecting the deactivation assumes nothing.
- **Test:** `SystemAsduRelayTest`. `doesNotRelayTheDeactivationOfAnInterrogation` is expected to fail.
