# operations-8: Changes of the replica set left no journal record

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** Nothing named the administrator who removed or added a replica.
- **Cause:** The consensus layer made the change without a log entry of the service.
- **Fix:** The leader commits a REQUESTED record before it begins, and logs APPLIED afterwards. A record only afterwards could be lost with
  the leader.
- **Cost:** One commit before each change. Needs format level 4. Leadership transfers and backups change nothing stored, and have no record.
- **Test:** `ReplicaServiceTest.journalsAChangeOfMembersWithItsUser` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
