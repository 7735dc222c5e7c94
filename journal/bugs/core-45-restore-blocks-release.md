# core-45: After a restore, an IEC 104 permit in doubt could never be released

**Since 5.0.0,** [the replicated state](../scada-proxy.md#the-restore) keeps the window, and `RestoreWindowTest` replaces `Iec104ResentCommandTest`. The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the core.
- **Symptom:** Its switch read `COMMAND_PENDING` for good.
- **Cause:** The fix of operations-2 began the window anew with each copy that the leader sent.
- **Fix:** Only the first copy begins it.
- **Cost:** After 30 s without a leader, the window begins once more.
- **Test:** `Iec104ResentCommandTest` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
