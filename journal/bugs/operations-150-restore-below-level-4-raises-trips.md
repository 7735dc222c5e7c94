# operations-150: The restore of a 3.1.0 backup raises false trips if a replica starts late

- **Found by:** The model-run test of the operator's tools, in two of two runs with four of five replicas started.
- **Symptom:** A breaker that was opened by command after the backup is journaled as "opened without a command", and raises `TRIP`. It needs
  a release, as it does at level 4.
- **Cause:** `foundAfterRestore` needs format level 4. The level rises only when every member is reachable, and the stations' first
  snapshots arrive before that.
- **Fix:** Version 5.0.0 takes the last way below, because it rejects peers before 4.0.0. In 4.0.0, each conflicted with another guarantee:

  | Way | Conflict |
  | --- | --- |
  | Omit the alarm at level 3 | 3.1.0 raises it for the same entry, so mixed replicas and replays would diverge. |
  | Withdraw it when the level rises | Level 3 does not store which movements came from a first snapshot, so real trips would lose their alarms. The journal would stay wrong. |
  | Hold back the snapshots until the level rises | Every station would be unknown while one replica is down. |
  | Raise the level without the late member, or in `restore` | That member may run 3.1.0, which cannot apply level 4. |

- **Test:** `SwitchReleaseTest.raisesNoTripForABreakerThatARestoreFindsOpenBeforeFormatLevel4`.
