# doubled-trip-after-outage: One trip is recorded as a trip, a close and a trip (fixed)

- **Found by** `TRIP_RECORDS` in the second run of [the independent check](../independent-check.md#with-a-log-only-voter-and-dnp3) on separate machines (a78cd68b). No check showed a wrong reading or permit.
- **At an IEC 104 station** with `perConnection`: g1 was cut from the leader at second 130, and g2 took over. At 170, g2 and the quorum lost power. The breaker tripped at 187.0.
  At 199.1, one entry recorded OPEN (`EVENT`, tagged 187.0) and CLOSE (`INFERRED`), and g1 logged that the station was granted anew. At 201.1 followed OPEN (`INFERRED`).
- **Suspected:** g1's late event passed through OPEN while the replicas still held g2's stale CLOSED, and the return to that value counted as a movement.
- **At a DNP3 station** without time tags: a trip at 71.7 and a close at 86.6 surrounded a power loss of all processes. They were recorded as `POSSIBLE` at 89.6 and 89.9, and again at 90.9, with an `INFERRED` close.
- **Why 14 variants of the simulation missed it:** Each probably logged the new grant before the late upload, which made the reading unknown.

`OwnedStreamTest.recordsEachMovementOnceInAnyOrderOfArrival` now has both orders of records, and five of its new cases failed before the fix. The run's record was not replayed, so that these were its causes is inferred from the patterns.

| Cause | Fix | Rejected |
| --- | --- | --- |
| A late event against a known reading passed through its position and returned to that reading, although the reading can be the older one | The point is unknown until the owner's next full readings, which the leader requests. If the same upload returns the switch to the reading, that stays | Only at a stale station: a former owner can also be 100 ms ahead of a fresh one |
| Without tags, the successor's backlog started with a refresh or repetition of the trip, and the previous owner's disk arrived later | The state keeps that first movement (`backlogMovement`), and one late event of the same position matches it. Other late untagged events behind a later stream's are `POSSIBLE` | Treating it as an inference: the current stream's next trip could then complete it |

Without tags, a trip and reclose on the old owner's disk and a second pair in the successor's backlog look like one repeated pair. If the backlog arrives first, they are recorded once, as `POSSIBLE`.
