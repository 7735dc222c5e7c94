# voided-permit-order: the replicas' archives had different hash chains (fixed)

- **Symptom:** In one run of `FaultRunTest` without faults, the audit of both followers reported that the archive differs from the log at a model activation.
- **Cause:** The activation voided two permits that concurrent checks had given the same network version. Their events were sorted only by that version, so their order depended on when the replica had prepared the migration.
- **Fix:** `PermitStore.ISSUE_ORDER` breaks ties by permit id, which also covers its two other uses.
- **Test:** `VoidedPermitOrderTest`, which fails without the fix.
