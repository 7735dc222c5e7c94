# A repeated `changes approve` got status 409

**Found by** a model-run review of the code.

**Symptom.** The repetition with the same `--request-id` was rejected as a different request, although the change issued no token.

**Cause.** The command sent the hash of a new random token share with every approval.

**Fix.** It reads the proposals first, and generates a share only for a token. A repeated approval of a token still gets 409, because
its share is gone.

**Cost.** One more read.

**Test.** `ClientCommandsTest.repeatsAnApprovalUnderItsKey`, on a real cluster, failed before.
