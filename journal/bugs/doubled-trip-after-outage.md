# doubled-trip-after-outage: One trip is recorded as a trip, a close and a trip (open)

- **Found by** `TRIP_RECORDS` in the second run of [the independent check](../independent-check.md#with-a-log-only-voter-and-dnp3) on separate machines (a78cd68b). No check showed a wrong reading or permit.
- **At an IEC 104 station** with `perConnection`: g1 was cut from the leader at second 130, and g2 took over. At 170, g2 and the quorum lost power. The breaker tripped at 187.0.
  At 199.1, one entry recorded OPEN (`EVENT`, tagged 187.0) and CLOSE (`INFERRED`), and g1 logged that the station was granted anew. At 201.1 followed OPEN (`INFERRED`).
- **Suspected:** g1's late event passed through OPEN while the replicas still held g2's stale CLOSED, and the return to that value counted as a movement.
- **At a DNP3 station** without time tags: a trip at 71.7 and a close at 86.6 surrounded a power loss of all processes. They were recorded as `POSSIBLE` at 89.6 and 89.9, and again at 90.9, with an `INFERRED` close.
- **Why it has no test:** 14 variants of the first case in the deterministic simulation each recorded the trip once. They varied which gateway and replicas lost power, and when the links healed. The second case was not tried.
