# new-7: A refusal said to wait for a permit that was already COMPLETED

- **Found by:** A model-run test of 4.0.0.
- **Symptom:** A station restarted while its disconnector traveled. The bay stayed blocked for 30 s after COMPLETED, and the refusal gave no time.
- **Cause:** A restarted station cannot report the end of an earlier command, so that command stayed pending for its operating window.
- **Fix:** From format level 5, the arrival from a reported travel ends it, except for a breaker, which an auto-reclose can move first. Where the command stays pending,
  the refusal says why, and gives `remainingWaitMs`.
- **Test:** The two tests of a restart in `PendingCommandTest` failed before.
- **Rerun:** `completed_permit_refuses.py` and its control held on a real cluster.
