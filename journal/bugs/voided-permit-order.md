# voided-permit-order: the replicas' archives had different hash chains (fixed)

- **Symptom:** In one run of `FaultRunTest` without faults, the audit of both followers reported that the archive differs from the log at a model activation.
- **Cause:** The activation voided two permits that concurrent checks had given the same network version. Their events were sorted only by that version, so their order depended on when the replica had prepared the migration.
- **Fix:** `PermitStore.migrateChanges` visits the devices in ascending order, as a migration without a preparation does.
- **Test:** `VoidedPermitOrderTest`, which fails without the fix.
- **Not checked:** Whether other sorts by `ISSUE_ORDER` have such ties with an order that differs between replicas.
