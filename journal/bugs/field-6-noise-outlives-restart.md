# Voltage noise kept a sensor unknown after an RTU's restart

Found by the model-run test of the field. A dead sensor stayed UNCONFIRMED, with a false `REPLY_CONTRADICTS_EVENT`.

**Cause.** An event that only repeated the last reply outlived the connection, and then contradicted every reply.

**Fix.** Such events are discarded when the connection ends, and at an end of initialization. Events that are changes stay, because they are
evidence of a stale cache.

**Cost.** None.

**Tests.** `Iec104BacklogTest.discardsVoltageNoiseAtTheEndOfInitialization`. The script and its control hold: 0 of 10.
