# field-20: The gateways evicted each other at an RTU that keeps only its newest TCP connection

**Found by** the model-run test of the field path.

**Symptom.** 52 disconnections of the SCADA in 30 s, and a false `FOREIGN_MASTER`.

**Cause.** The standby dialed again whatever its role.

**Failed attempt.** The leader counted how often one gateway lost its connection within 500 ms of the other's connecting. After three times it
suspended the standby's dialing. The model-run test of that change found three faults, so it was undone. The fix keeps the count, and answers each:

| Fault | Answer |
| --- | --- |
| field-50: a foreign master that reconnects within 0.5 s causes the same pattern, and raised no alarm | Gateways report when a suspension is in effect. An eviction during it cannot be ours: it counts for `FOREIGN_MASTER`, and lets both dial again. So does the end of that alarm. |
| field-51: an active gateway that was cut off from the replicas evicted its successor | The connected gateway is suspended too. Without a leader it dials only when the SCADA dials it, at most once a minute, and not while [the other one is active](known-bug-25-cut-off-gateway-keeps-scada.md). |
| field-52: a 3.1.0 leader never ended a suspension | Only a leader at format level 4 suspends, and a gateway resumes at a lower level. |

**Cost.** `DialControl` and `ConnectionState.isDialingSuspended` at format level 4. At such an RTU, a takeover needs a new connection. Detection takes three
evictions, and a restart of the standby or the RTU one more. Two restarts of the RTU in 60 s raise `FOREIGN_MASTER`, because no standby connection tells them from evictions.
During an upgrade from 3.1.0, the gateways still evict each other.

**Tests.** `SingleSocketOutstationTest`, and `SingleActiveConnectionTest.standbyConnectionReturnsAfterAForeignMasterHasGone` against field-50.
Each of these changes fails cases of the former at their own assertions. The 14th case belongs to [proxy-112](proxy-110-suspension-gaps.md).

| Change | Failing cases |
| --- | --- |
| The detector suspects and confirms nothing | 10, among them `gatewaysStopEvictingEachOther` |
| A new leader adopts no confirmation | The leader change |
| A suspension never ends for a takeover | All six takeovers |
| A confirmation is never revoked; or its revocation discards all evidence | The return of the standby; the restart of the RTU |
| An eviction during a suspension does not count | The foreign master |
| Without a leader, a gateway never dials; or always does | Serving the SCADA; that and staying connected |

**Rerun.** No disconnection in 30 s, as in the control. The script of field-50 held at 0.2 s and 0.5 s (the alarm, after 4 evictions), and in that of field-51 all 20 openings ran.
The set-up of field-52 fails, because it needs a suspension during the upgrade.
