# starved-section-change: A change and change back that wait in an RTU's backlog void no permit (fixed)

- **Found by:** `FaultRunTest` on 6813e8ce and 507d4e50, at a load average above 100 on 32 cores, and by fault checks whose whole cluster had two cores
  (`--stations=12 --iec104-percent=50 --faults=0 --line-probes`). Each had one `SECTION_CHANGE` violation, and no record was kept.
- **Cause:** A starved gateway acknowledges slowly, so events queue up in the RTU, and its replies overtake them. A reply shows the present value and advances the watermark.
  A change that has been reversed is in no reply, so its section keeps its version until the events arrive. The checker expects that within 2 s.
  The checker is right about the promise, and the RTU breaks a [stated assumption](../../docs/stations.md#what-the-2-s-limit-assumes).
- **Effect:** The dispatch was still checked in full, on readings that were true and under 2 s old. Only the refusal for the changed section was missing.
- **Test:** `EventBacklogSimulationTest` failed before the fix, with one owning gateway and 96 earlier events on a link of 40 frames a second. `BacklogEstimatorTest` covers wrong clocks and untagged events.

## Trace

Four starved runs of the ordinary workload had 57 cases and no violation. With that scenario ten times as frequent, two runs had 632 cases and two violations, on the path of 4.0.0 with two polling gateways.
The simulator's record and the replica's history give these times, in seconds from the dispatch:

| | Proxied station | Station with two connections |
| --- | --- | --- |
| Issue | -2.5 | -2.3 |
| Travel reported, and the old position again | about -2.3 | about -2.2 |
| Watermark at the dispatch, from a poll after both | -1.6 | -1.9 |
| What the log shows of them | Nothing; an overflow at 2.0 | The events, at 0.6 |

Wrong guesses: that the checker took an unknown point for known, and that the retention of events hid the change. Both points were known throughout, and neither event had reached the log.

## Options

| Option | Verdict |
| --- | --- |
| Advance the watermark only at a poll that found the queue empty | `IdleDetector` needs 100 ms without a frame, so every busy station would be stale in a storm. Not built. |
| Limit the watermark to the time tag of the latest event while the queue is not known to be empty, corrected by the smallest delay seen on that connection | It can only make readings older, so a wrong clock costs refusals alone. It needs time tags, and makes a station with a backlog of over 2 s unknown, although its replies are true. Not built. |
| Keep that bound apart from the watermark, and let only a dispatch wait for it | Chosen. The log has the second time only during a backlog. The dispatch is refused instead of delayed, because a backlog of 2 s does not end within 250 ms. |
| Let the checker count from the time at which the RTU sent the event | It would hide the broken promise. Rejected. |

## Fix

`BacklogEstimator` gives each poll the time from which on events may be queued, and `EventBacklogCheck` refuses a permit that is older than 2 s if that time is too.

- It acts only on evidence of a backlog. Demanding proof of an empty queue would refuse at every busy station without tags, and at one that batches its replies.
- The station's clock may be wrong by any amount. A delay cannot be negative, or begin before the last quiet poll, and each such value corrects the offset.
- Without tags, at least w / 2 event frames in each round trip count as a full window. An RTU that paces untagged events below that hides its backlog, which the manual states.
- A poll during a backlog no longer counts as proof of an empty queue. `IdleDetector` could take the pause between two windows for that.

## Needless refusals

A second reader suspected that a step of a clock could look like a lasting backlog at a station that is never quiet. It did: a step back of 0.1 to 0.6 s between two polls passed for a growing delay, and successive steps added up,
to 1,990 ms after five of 400 ms (`clockThatIsSetBackIsNoBacklog`). From about 1.5 s on, permits older than 2 s were refused. The estimator now also decodes the two tags around each step back, and the test gives 0.

By reading, three cases remain. A step back by at most 100 ms plus the interval of two events, or such a step forward of the gateway's clock by up to 0.6 s, stays in the estimate until the next quiet poll, or fades at 1 ms a second.
A clock that stands still with valid tags looks like a stalled queue.
