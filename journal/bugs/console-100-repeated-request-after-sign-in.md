# console-100: A repeated request took effect twice after an expired sign-in

- **Found by:** The model-run test of the clients and connectors.
- **Symptom:** After a lost reply and the expiry of a JWT, the repetition that the console advises opened a breaker again.
- **Cause:** The sign-out discarded the unresolved `requestId`, and status 401 counted as its outcome.
- **Fix:** A sign-out by the service keeps it, bound to the user.
- **Cost:** None.
- **Test:** `OutdatedOrderCases.repeatsAnUnansweredRequestWithItsIdAfterAnExpiredSignIn` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
