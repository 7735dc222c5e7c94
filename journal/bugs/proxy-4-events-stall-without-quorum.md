# proxy-4: Without a quorum, one event throttled the SCADA's data to one window for each t2

**Removed** by [the owner path](../scada-proxy.md#the-proxy-on-the-owner-path), which acknowledges from the gateway's disk without a quorum. `EventAcknowledger` is gone. The rest describes the path of 4.0.0.

**Found by** the model-run test of the proxy.

**Symptom.** 60 signals behind a trip took 50 s to arrive.

**Cause.** `EventAcknowledger` kept withholding later frames after t2 had forced the acknowledgement of the event itself.

**Fix.** The limit is the first change that is still unacknowledged. Acknowledging at once without a leader was rejected: an unlogged event would die with its gateway.

**Cost.** The data still stops for one t2, and again for a later unconfirmed change.

**Test.** `OpeningDeliveryTest.eventWithoutAQuorumDelaysLaterFramesByOneT2`.

**Rerun.** `events_stall_without_quorum.py` (all 61 events after 10.1 s) and its control held.
