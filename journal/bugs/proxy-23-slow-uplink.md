# proxy-23: A gateway with a slow link to the replicas was never replaced

**Found by** the model-run test of the field path.

**Symptom.** With a delay of 2.3 s from the active gateway, the station stayed stale and the SCADA's openings were refused.

**Cause.** Late messages kept the gateway responsive, and a stale station alone may mean a busy RTU link, which a takeover would not help.

**Fix.** Each keep-alive carries the previous round trip. A gateway has failed if its stations are stale, six round trips in a row exceed 1 s, and the standby's is below 0.5 s.

**Cost.** `KeepAlive.roundTripMs` at format level 4. It is zero, and so not encoded, below that level. A 3.1.0 gateway sends none, and counts as fast.

**Test.** `OpeningDeliveryTest.onlyAStandbyWithAFastUplinkReplacesASlowOne`.

**Rerun.** `slow_uplink_prevents_takeover.py` and its control held.
