# An overflow left a station with a standby link fresh

**Since 5.0.0,** an overflow is a gap on [the owner path](../field-path.md), with a quarantine, and `MonitoredObject` is gone. The rest describes the path of 4.0.0.

Found by the model-run test of the field. With `singleActiveConnection`, earthing was dispatched after the remote station had signaled lost
events.

**Cause.** The gateway only ended its stream, and the standby's link kept the readings known.

**Fix.** `MonitoredObject.resetValue` reports each point as unknown before the stream ends. A signal that only the polling standby gets
concerns that connection, and leaves the followed readings to their 2 s limit.

**Cost.** One logged change for each point at an overflow.

**Tests.** `Iec104BacklogTest.reportsEveryPointAsUnknownAfterLostEvents`. The script and its control hold: 0 of 6.
