# Real IEC 104 outstations

**Problem.** Against an outstation that imitates publicly reported RTU behavior, version 1.0.0 earthed a live conductor in three
ways, could not command several kinds of RTU, and was never fresh on a slow line. All figures below come from a shared
machine of 32 cores at a load average of 35 to 75, unless they say otherwise.

## When a command has failed

| Option | Verdict |
| --- | --- |
| Believe a rejected execute or a negative termination | the select may have operated, and the travel may be hidden |
| Leave every such permit IN_DOUBT | safe, but two people must release each ordinary rejection |
| A new status that the leader times | needs a format change, and log time cannot prove that a drive has stopped |
| The gateway withholds "not executed" for the operating time | chosen; it also protects a cluster of old replicas |

The time starts when the first later poll completes, which proves that the station has every frame. A wrong guess: that the
original position after that time proves a failure. The simulation found, in 9 of 252 seeds, a breaker that closed on the select
and was opened before the next poll. An event with the target position now makes the result IN_DOUBT.

An unanswered frame holds the queue for half of the next command's remaining time. A fixed timeout would have to exceed a reply at
9.6 kbit/s (0.7 s), and three of them would make an opening expire.

## A reply that contradicts an event

The first version remembered the event in each gateway. Against lib60870 with one active connection and a frozen cache, killing
the active gateway made the other believe the cache, because it never had the event. The leader now passes unconfirmed events on.
A scripted outstation against real processes then showed three gaps:

| Case | Result | Change |
| --- | --- | --- |
| The active gateway is killed 150 ms after the event, during a slow poll | The cache was believed, and an earthing dispatched. | An event is passed on at once, at most every 20 ms. |
| Only one of two active connections gets the event | The other gateway believed the cache. | It adopts the event, unless the object has changed on its own connection. |
| The alarm is cleared before the other gateway's 10 s have passed | It was raised again. | A withdrawal also discards an equal event that is contradicted for 8 s. |

That left events in memory only. [unconfirmed-events.md](unconfirmed-events.md) has how they are now kept.

## Which gateway to follow

A lag of 700 ms between the streams is normal for an RTU that answers both gateways together every 0.8 s, and made it stale 13% of
the time. Changing only when the stream is stale would interrupt a station whose gateway is paused. So a gateway that is silent
for 0.9 s counts as lost, and a stream over 1 s behind is replaced 150 ms before it expires. That RTU is now fresh in all 1,969
samples of a minute with 27 commands; the greatest age is 1.61 s.

Deferring polls during an unanswered select first triggered the old rule: the leader changed gateway, and two commands stayed
IN_DOUBT. The deferral now ends 1.5 s after the last poll.

## 9.6 kbit/s

`up --iec104-behavior SLOW_LINK`: 90 positions and 20 voltages in one group, polled every 0.9 s, for one minute.

| Line | Commands completed | Greatest age (s) | Stale samples |
| --- | --- | --- | --- |
| 22 bytes of TLS in each frame | none sent | 1.73 | 0 of 2,390 |
| the same | 18 of 18 | 2.11 | 39 of 2,390 |
| no TLS, and a nearly stale poll counts before its ACTTERM | none sent | 1.62 | 0 of 1,969 |
| the same | 21 of 21 | 1.88 | 0 of 1,969 |

Not waiting for ACTTERM saves one frame, 47 ms by calculation; it was not measured alone. A command adds six frames between
two polls, and with TLS they do not fit.

## Reads

Replies to reads have no request id either. Distrusting only the first reply after a timeout failed for a station that answers
9.6 s late: the reply to the repeated read counted for a new one. Such a reply now ends the connection. The reply to a
SCADA's read could count for the gateway's too, so responses are attributed to the SCADA first.

Without ACTTERM, ending a poll after 500 ms of silence had the same flaw: data that followed ACTCON by 3.1 s counted for a later
poll, with an age of 0.12 s. Waiting for every point instead would let one missing point make the station stale. An omitted point
is therefore remembered, and its arrival ends the connection unless it precedes the next ACTCON.

## Storm

`interlock bench --https --iec104-stations all --warm-up 12 --duration 20`, alternately, on 32 idle AMD EPYC cores. The later
version includes all other changes of that time. No run had an accident, or an answer over 250 ms.

| Version | Request p99 (ms) | Dispatch p99 (ms) | Cores of one gateway |
| --- | --- | --- | --- |
| 1.0.0 | 6.5, 6.3, 5.3 | 7.2, 6.9, 5.3 | 0.36, 0.35, 0.33 |
| with this driver | 8.9, 6.0, 7.3 | 9.5, 7.1, 7.8 | 0.42, 0.37, 0.43 |

## Checks

An outstation on lib60870 2.4.1 (not in this repository) ran 13 stations of 110 points without TLS: operation on select, negative
termination in hidden travel, a frozen cache, ignored selects, busy polls, no ACTTERM, reads, type 21, a group, untagged direct
pulses, clock synchronization, and one active connection. An earthing preview was refused throughout every close. Each of five
wrongly configured stations named the missing setting.

The first fault check with mixed behaviors had five `SECTION_CHANGE` violations, all at stations that hid the travel of a chattering
contact and so reported nothing. No master can detect that, so the simulator now hides only commanded travel.

Two more runs missed the recovery limit of 5 s, with up to 15 s. Their slow stations were outside the documented limits: one had 165
points at 9.6 kbit/s, and each had 1,300 unlisted points, which the SCADA interrogates for 7 s whenever it reconnects. The mix now
scales the line with the station, and omits the unlisted points. The deterministic simulation passed 378 seeds with 46,734 executed commands.

## Measured again with withheld acknowledgements

At 9.6 kbit/s, 62 of 62 commands completed in three minutes, and none of 6,128 samples was stale. A cluster with only that station
reports ages that are 0.2 to 0.4 s too low, because log time advances only with entries, so the run had 40 further stations.

The storm's p99 on 32 idle cores was 8.1, 8.5 and 8.6 ms, against 66, 8.4 and 49 for 2.0.0, run alternately. With a VM for each process
(replicas 4 cores, gateways 2, a round trip of 3 ms) it was 14 and 52 ms, with an empty entry at 12 and 48. The station link had
33 and 29 ms there, in a run that a file transfer may have disturbed. Those machines cannot judge a target of 10 ms.

## A deferred poll at a station that answers in batches

Mixed seed 4779 of 10,000 failed liveness on 29728dbf. Its RTU answers every 0.8 s and ignores each fourth select. A poll waited for an outstanding
select as long as the previous reply's duration allowed. A deferred poll arrives at any point of a batch, so the durations were 218 to 718 ms, and
a short one allowed too long a wait. The leader changed gateway without any fault, which we attribute to that stream's age, and four commands stayed in doubt.
The wait now follows the longest recent duration, which decays by a sixteenth with each reply. With that, all 10,000 mixed seeds pass.

A change of gateway still leaves the commands of the previous one in doubt, although that gateway may later learn their results.
