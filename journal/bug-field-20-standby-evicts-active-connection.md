# field-20: The gateways evicted each other at an RTU that keeps only its newest TCP connection

**Found by** the model-run test of the field path.

**Symptom.** 52 disconnections of the SCADA in 30 s, and a false `FOREIGN_MASTER`.

**Cause.** The standby dialed again whatever its role.

**Fix.** `SocketEvictionDetector` counts how often one gateway loses its connection as the other connects. After three times the leader suspends
the dialing of the disconnected gateway, until no connection works. Two connections that coexist discard the count.

**Cost.** The message `DialControl` at format level 4; 3.1.0 gateways still evict each other. Such an RTU has no hot standby. Without a
leader, the suspended gateway dials after 5 s and then once a minute, which evicts a working connection. Stations without
`singleActiveConnection` are not covered.

**Tests.** `SingleSocketOutstationTest`, which also requires a takeover within 3 s after four kinds of fault.

**Rerun.** `standby_evicts_active_connection.py` (no disconnection and no alarm in 30 s) and its control held.
