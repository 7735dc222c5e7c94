# field-13: Slow IEC 104 stations turned stale when one gateway failed just after a change (partly open)

**Since 5.0.0,** every takeover on [the owner path](../field-path.md) makes the station unknown until the new owner has polled, and for its quarantine. The first test below became
`StandbyTakeoverTest.slowStationIsFreshWithinThreeSecondsOfAChange`, which allows that pause. The expected failure remains. The rest describes the path of 4.0.0.

**Found by** the model-run test of the field path.

**Symptom.** With a delay of 0.7 s, readings reached an age of 2.5 s after the followed gateway died.

**Cause.** The leader adopts the standby only with a poll that was sent after the last applied data. An earlier one could revert a reading.

**Failed attempt.** Polling at once at the takeover ([field-4](field-4-opening-after-gateway-failure.md)) was not enough, because a poll is already
outstanding on such a link. 20 of 20 stations still turned stale.

**Fix.** Until that poll, the standby's snapshots only confirm the logged readings (`TakeoverEvidence`). A point on which the two differ is unknown, so no
reading reverts. The report has the standby's watermark, and an epoch that no gateway continues, so a new leader needs no memory of it. The station has no
active gateway meanwhile, and dispatches are refused with `UNDELIVERABLE`, as before.

**Cost.** A few more snapshots in the log for each such station, from format level 4.

**Open.** A gateway that fails without closing its connections is noticed after 0.9 s, and a slow station can be stale by then. Confirming readings before
the loss is logged would keep dispatches flowing to a gateway that may be dead, so it was not built.

**Tests.** `StandbyTakeoverTest.slowStationStaysFreshAfterAChange` failed without the fix at 2 of its 6 kill times. `laggingStandbyRevertsNoReading` guards the safe side.
`slowStationStaysFreshIfTheGatewayFailsSilently` is the expected failure.

**Rerun.** On a real cluster, 0 of 18 and 0 of 19 stations turned stale in two runs, and 0 of 16 in the control.
