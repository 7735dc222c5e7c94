# orders-22: A cleared `LINK_LOST` returned at once

- **Found by:** The model-run test of orders and alarms.
- **Symptom:** The next scan raised it again, as it would `REPLICA_LOST`.
- **Cause:** Both were raised whenever no alarm was active.
- **Fix:** `StationFindings.lostIds` stores the condition.
- **Cost:** A snapshot field at format level 4.
- **Test:** `AlarmEvidenceTest.raisesAClearedLinkAlarmOnlyWhenTheLinkIsLostAgain`, like its counterpart in `ReplicaServiceTest`, failed
  without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
