# api-4 = history-4: A revoked token still switched

- **Found by:** The model-run test of the API, and that of recorded histories.
- **Symptom:** A delayed body, or a follower just after the revocation, got a command decided and a new token issued.
- **Cause:** A replica authenticated the header on its own state, and the leader got only a user name.
- **Fix:** `OperationRequest` carries the token's hash, and the sequencer checks it before each attempt. It is not in `Decide`, so it also
  covers cluster operations, and `FormatConverter` drops it below level 4. A receipt is replayed first, or a repeated self-revocation would
  get 401 although it took effect. The dispatcher checks again after the body and after a read.
- **Cost:** A peer message grows by 64 bytes. Below format level 4, a follower can still be up to 1 s behind a revocation.
- **Test:** `RequestCredentialTest` and `RevokedTokenTest` each had three failures with the checks removed, and pass with them.
- **Rerun:** The case and its control held on a real cluster, in one run each.
