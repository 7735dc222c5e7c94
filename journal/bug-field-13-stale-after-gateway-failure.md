# field-13: Slow IEC 104 stations turn stale when one gateway fails just after a change (open)

**Found by** the model-run test of the field path.

**Symptom.** With a delay of 0.7 s, readings reach an age of 2.5 s after the followed gateway dies.

**Cause.** The leader adopts the standby only with a poll that was sent after the last applied data. An earlier one could revert a reading.

**Tried.** Polling at once at the takeover ([field-4](bug-field-4-opening-after-gateway-failure.md)) is not enough, because a poll is already
outstanding on such a link. 20 of 20 stations still turned stale.

**Not built.** Adopting the older poll is safe only if every point that changed since stays unknown, in each later report and through a change of leader, until a newer poll.

**Test.** `stale_after_gateway_failure.py` is the expected failure.
