# lagging-station-records: Surplus openings and suspect addresses in `FaultRunTest.serviceKeepsItsPromisesUnderFaults` (partly open)

- **Symptom:** `TRIP_RECORDS` has a surplus opening, always at S1, which speaks IEC 104 behind the proxy. Some runs fail `OPENING_EXCEPTION`, because an opening is refused with `ADDRESS_UNVERIFIED`.
- **In the suite,** where it runs beside the system tests, it failed in all four runs that reached it (6813e8ce, 507d4e50, a475953a, 250ac631). Only the last had the machine to itself.
  Release 4.0.0 passed the suite when it was released; that was not repeated.
- **Alone on eight cores,** 250ac631 violated one of those promises in 1 of 6 runs (`TRIP_RECORDS`), and 4.0.0 in 1 of 6 (`OPENING_EXCEPTION`). So both versions have such faults, and a regression is neither shown
  nor excluded. Eight runs on four cores each gave no result in 125 s.
- **The one record that was read:** S1's polls went unanswered, and the leader changed its gateway twice within 3 s. The field opened the breaker once, by command. The log has OPEN, and 0.6 s later CLOSE and OPEN
  in one entry. That is the pattern of [overflow-repeats-trip](overflow-repeats-trip.md); whether the RTU overflowed was not checked.
- **Suspects for the rate in the suite, none tested:** the retention of events and the profiles that simulated stations now declare (568aac68: S1 is `perConnection` with `maxCacheAgeMs` 0), and the CPU time and
  elections of the shorter suspicion timeout in all clusters of the suite (a6d6295d).
- **Rejected:** Excusing the two promises, or running the test without its neighbors. Either would let it pass with the faults still there.
- **Test:** That test, which is unchanged. No deterministic one exists, because the cause is unknown.
- **Next:** Keep the records of failing runs, and trace the leader's `MovementSequence` and the address suspicion. A run takes about 90 s:

      scripts/fault-check --directory=DIRECTORY --stations=12 --replicas=3 --update-rate=1000 --command-rate=10 --duration=10 --skip-expiry \
          --iec104-percent=50 --faults=4 --planned-outages --kinds=PAUSE_LEADER,PARTITION_MINORITY,LAG_STATIONS,BAD_DISK_SEQUENCE

## `ADDRESS_UNVERIFIED`

`LaggingStationTest` shows one deterministic cause. A breaker trips, the station lags, and an opening of another breaker is dispatched but never confirmed. The trip then
arrives inside that command's window, and both addresses became suspect. Now a movement is no evidence if the station was stale at the dispatch and has not accepted the command.
The price: a miswired row at a lagging RTU that confirms nothing raises only `TRIP` and `COMMAND_IN_DOUBT`. Whether the failed runs had this cause is not known.

## After the switch to one owner

Everything above is from the old field path. In [200 faults](../field-path.md#real-processes) on the new one, no opening was doubled in 21,214 checks of `TRIP_RECORDS`.
But 3 of 15,239 cases of `OPENING_EXCEPTION` failed: openings of S3.132.L1.Q0, at an RTU with `STATION_WIDE_CACHE`, were refused with `ADDRESS_UNVERIFIED`.
The suspicion had stood since about version 70,329, and the refusals came after version 206,000. What raised it was not traced, so there is no deterministic test.
The test in the title passed its one run on the new path (5b720b95, five cores).

## Trace

The record of that run is gone. Two new runs, of 60 and 200 faults, had no violation of `OPENING_EXCEPTION` in 20,373 cases, although `ADDRESS_UNVERIFIED` refused 460 commands.

- **The suspicion.** The four of the shorter run each followed a real trip. A second reader traced five more in a storm without faults: the RTU had ignored a select, and a breaker tripped 8 to 38 s later, within the commanded switch's window.
  That is the specified rule, because a select may operate. The manual now states it as a limit. A shorter window for a moved breaker gains nothing once 15 s of hidden travel are allowed.
  Ignoring several trips in one entry, or a breaker that recloses, would weaken the rule: a wrong operation causes trips too.
- **The checker had an error** that may explain the first violations. It demanded that the suspicion end whenever the commanded switch reads its target, although a later trip or local operation [must not end it](proxy-22-local-operation-lifts-lock.md).
  That fits a suspicion that was excused for 136,000 versions, and then failed three times. `expectsASuspicionToEndOnlyWithATimelyArrival` shows the false violation on a scripted record. The checker now excuses the refusal only if the switch
  reported its original position throughout the window and the following 15 s.

## Two openings of one breaker

A third run (a78cd68b, 70 faults, seed 7) failed `OPENING_EXCEPTION` once in 7,208 cases, with the corrected checker and no trip in the field. Both gateways were paused for 5.2 s.
An opening of S18.132.L31.Q0 was dispatched during the pause and never reached the RTU. A second one, 5 s later, opened the breaker, was recorded as a trip with that permit in doubt, and made the breaker suspect.

`AddressMonitor` keeps one awaited command for each device, so the failure of the first permit removed that of the second. The arrival then counted as uncommanded beside another opening that has not moved.
In the record, that is the opening of S18.33.F7.Q0, dispatched 7.2 s before the arrival. For the same reason, a wrong switch that the second command moved raised no suspicion.

- **Fix:** From format level 5 on, a failure keeps the awaited command while a later permit for that device is in the field. The opening is still recorded as a trip (false-trip).
- **Rejected:** Exempting every switch with a permit in the field. An old permit in doubt would then hide a wrong movement, and the second command would still be unsupervised.
- **Limit:** "Later" is the order of the permits' checks. Two permits that are dispatched in the reverse order behave as before.
- **Tests:** `CommissioningTest.arrivalOfASecondOpeningIsNoWrongMovementAfterTheFirstHasFailed` and `suspectsAnotherSwitchWhileTheSecondOfTwoOpeningsHasNotFailed`, which show the bug at level 4.
  The fault check was not repeated, and the time of the first permit's failure was not read from the record.
