# field-20: The gateways evict each other at an RTU that keeps only its newest TCP connection (open)

**Found by** the model-run test of the field path.

**Symptom.** 52 disconnections of the SCADA in 30 s, and a false `FOREIGN_MASTER`.

**Cause.** The standby dials again whatever its role.

**Failed attempt.** The leader counted how often one gateway lost its connection within 500 ms of the other's connecting. After three times it
suspended the standby's dialing. The script and its control held, but the model-run test of the change found three faults, so it was undone:

- field-50: a foreign master that reconnects within 0.5 s caused the same pattern at an ordinary RTU. It was evicted 60 to 96 times in 40 s, without `FOREIGN_MASTER`.
- field-52: a 3.1.0 leader never ended a suspension, so the station stayed unreachable after the active gateway died.
- field-51: an active gateway that was cut off from the replicas still evicted its successor.

Timing alone does not tell the two kinds of eviction apart.

**Tests.** `standby_evicts_active_connection.py` is the expected failure. `SingleActiveConnectionTest.masterThatEvictsEachConnectionAtOnceRaisesTheAlarm` failed with the attempt.

**Rerun.** Without the attempt, `foreign_master_is_not_detected.py` held at 0.2 s and 0.5 s. The suspension of field-52 no longer exists, and field-51 is part of this bug again.
