# operations-42: A restore failed after the documented addition of a replica

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** It rejected the configuration files.
- **Cause:** It required equal `peers`, but older replicas do not name a new one.
- **Fix:** The members are the given files, each with its own address. Every peer that one names must be among them.
- **Cost:** None.
- **Test:** `StorageFailureTest`, which now restores with such a file, failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
