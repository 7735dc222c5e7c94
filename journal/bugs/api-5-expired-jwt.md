# api-5: An expired JWT still switched

- **Found by:** The model-run test of the API.
- **Symptom:** A command 45 s after `exp` was dispatched, and the event stream stalled instead of ending.
- **Cause:** The JWT library's default clock skew of 60 s.
- **Fix:** `JwtVerifier` compares `exp` itself. The skew stays for `nbf`, because a provider with a fast clock would otherwise lock users
  out. The expiry also bounds the deadline by which the leader may decide.
- **Cost:** A replica whose clock is fast ends JWTs early.
- **Test:** `OidcTest.rejectsInvalidJwts`, with a token that expired 1 s ago, failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
