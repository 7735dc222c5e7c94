# proxy-90: A silent common address suspended the protection of events

**Removed** with `BacklogDetector`; see [proxy-70](proxy-70-replication-throttles-events.md).

- **Found by:** The model-run test of the fix of proxy-70. No release had it.
- **Symptom:** With one silent common address and 150 events a second, a gateway's crash lost up to 8 acknowledged events.
- **Cause:** `BacklogDetector` took two brief waits for the leader during one long poll for a backlog.
- **Fix:** The waits must add up to 250 ms, and a poll that a later one has overtaken does not count.
- **Test:** `EventThroughputTest.silentCommonAddressDoesNotSuspendTheProtectionOfEvents` failed without the fix.
- **Rerun:** On a real cluster, four crashes lost no event.
