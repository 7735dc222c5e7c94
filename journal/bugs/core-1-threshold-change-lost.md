# A new voltage threshold never reached the readings (core-1, field-1)

Found by the model-run tests of the core and of the field. With one link 300 ms slower, a sensor above the new threshold stayed DEAD, and
earthing was dispatched.

**Cause.** Gateways classify voltages, and announce a threshold with one snapshot each. `TelemetryFilter` dropped both: one had a gap, and
the other was old.

**Fix.** At format level 4, `SetLiveVoltage` makes every sensor unknown and its stream PARTIAL, which survives a failover. At every level, a
dropped snapshot stays due, and is requested once its gateway has caught up.

**Cost.** Sensors are unknown until the next snapshot, which voids permits at their sections. A dropped snapshot is sent again. Below level
4 the old class still counts until that snapshot, and a failover forgets that it is due.

**Tests.** `DueSnapshotTest`. Both scripts and their controls hold: no earthing after 8 changes, and at 0 of 10 stations.
