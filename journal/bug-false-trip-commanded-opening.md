# false-trip: A commanded IEC 104 opening is sometimes recorded as a trip (open)

**Found by** the model-run recorded check, in three cases of two runs with faults.

**Symptom.** Each followed a gateway's pause, a reconnection or a lag. The error is on the safe side: it raises `TRIP`, and plans need a release.

**Cause.** Not found. A gap that hides whether the opening followed the acceptance must count as a trip, and may explain some.

**Test.** None, because no case was reduced.
