# Events that must outlive a gateway

**Problem.** An RTU with one 5 s cache for all connections sends an event to one gateway, which acknowledges it and dies. Its
successor polls, believes the cache, and a breaker closes onto an earth. The simulator could not show this: its cache belonged to a
connection, and each STARTDT signaled an overflow. `STATION_WIDE_CACHE` now has one cache and one queue, and repeats what is unacknowledged.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When is an event acknowledged? | After the commit of a batch that follows its report, or at its own t2 | At the leader's receipt: a deposed leader would confirm it too. |
| Which events wait? | Those that change a listed point | All: measurement noise would tie every RTU's window to the commit latency. |
| Which are logged? | Those still unconfirmed 300 ms later, or when w frames are unacknowledged; all stations in one entry | Each event: two entries for every movement, although nearly all are confirmed by the next poll. |
| Without a quorum, behind a proxy? | Acknowledge once polls have confirmed the change | Always wait for t2: each movement would stop the SCADA's data for 10 s. |
| Whose list of events counts? | With a single active connection, that of the gateway whose request was answered last, in log time. Others only add. | Ages of events: a paused gateway reads old frames as new. The latest STARTDT: see below. |

Only the chosen options and the steps below were built.

## What the simulation found

Each sweep ran seeded faults on one VM of 8 cores. All failures were wrong readings at a station with that cache.

| Version | Seeds | Failures | Cause |
| --- | --- | --- | --- |
| The leader logs an event that persists for 200 ms, independently of the acknowledgement | 6,000 mixed | 2 | In the one that we traced, the leader and both gateways died within 250 ms. We had judged that gap too unlikely to close. |
| The acknowledgement waits for the log | 3,000 with two such stations | 1 | A replaced gateway returned, and its old list overwrote a newer event. |
| The leader orders the lists by STARTDT, and an active gateway never replaces an event | 4,000 of the same | 2 | A gateway that resumed from a pause started first, and then refused the newer events in its backlog. A delayed report made an earlier STARTDT look like the latest. |
| It orders them by answered requests, and an active gateway follows it, except for objects that changed on its connection | 6,000 of the same | 0 | |

Reading the code showed three more gaps: a gateway that reconnected without a restart missed the events of that time; an adopted event
took effect only at the next poll; and any earlier change on a connection, however old, made it ignore the other gateway's event.

## An agreeing reply can be a coincidence

**Problem.** An RTU answers with its image of 5 s ago. A breaker trips and recloses, and the next reply shows CLOSED from before the trip.
Release 4.0.0 discarded the event at that agreement, believed the later replies that showed the trip, and opened a loaded disconnector at 2 of 2 stations.
The simulator's caches skipped from the oldest value to the current one, so no test saw it. `LAGGING_IMAGE` now repeats every value.

**Fix.** An event stays until a poll agrees that was sent `maxCacheAgeMs` after its arrival. What remained to choose is which retained events
leave their connection, because a successor must not believe the cache either.

| Option | Verdict |
| --- | --- |
| None | The case returns after a takeover, a reconnection or a power cut within the cache's age. |
| All | Two more log entries for every movement. A link that fails within 10 s of any movement would also leave the next one unknown until the alarm is cleared, which widens [field-190](bugs/field-190-link-fails-during-travel.md) from 50 ms to 10 s. |
| Every new connection waits for `maxCacheAgeMs` | The rule of the [new field path](field-path.md). With two polling gateways it adds a pause and removes nothing. |
| **Those whose agreement can be a coincidence** | Chosen. No message changes. |

Only the chosen option was built. A cache only advances, so an agreeing reply proves that it has passed the event, unless it could hold that value from
before: the last confirmed value, or that of a replaced event. An adopted event on a new connection has an unknown history, and counts as well.
A retained event that is not shared ends when the other gateway reports another value, because an RTU with a shared queue may never send it here.

The first fix forgot that history when a later event replaced an adopted one, or when a reply contradicted an event that had been agreed with.
A random run then read OPEN from the cache after two takeovers. The doubt now passes from event to event until a late enough poll agrees.

**Tests.** `Iec104ExecutionTest.neverReadsATripFromTheCacheAfterItsReclose`, without a fault and with three, and `neverReadsASecondTripFromTheCacheAfterTwoTakeovers`.

## Remaining limits

- An RTU that does not repeat unacknowledged events loses one whose gateway dies before reporting it.
- An event that t2 forced is lost if its gateway reaches no other process before it dies. That matters only for a cache of over 10 s.
- Mixed seed 1281 believed that cache before the last version of the table, which [fixed it](bugs/known-bug-10-buffered-events.md#seed-1281).
  10,000 mixed seeds on 574efe3d had no wrong reading.

## Second reading

- A proxy that started without a quorum had no catalog, and acknowledged events without recording them. Its first poll believed the cache.
- A fault check of 144 mixed stations and 35 faults refused 4 of 6,712 judged openings with `ADDRESS_UNVERIFIED`. A queued CLOSED event
  followed the reply OPEN by 115 ms while four closes were stuck. An unconfirmed position within 15 s of a movement now suspects nobody.

## On real processes

A scripted RTU with a station-wide cache of 5 s closed an earth, and its only active gateway was killed: at the event's acknowledgement, or 0 to 10 ms
after the event. In 3 of 10 trials, 2.0.0 permitted the remote close for the next 5 s. In 20 trials, 3.0.0 permitted it for at most 0.05 s,
on the dead gateway's last reading and before the standby had started. That is within the 2 s that any local operation can take to be seen.

## False movements

A position that only events show is journaled, so that a trip and its reclose between two polls raise an alarm. Queued events that a
reply has overtaken look the same. The measure is the number of movements without a command in a replica's journal, less those in the
simulator's record, after a fault check of IEC 104 stations with pauses, kills and lag on 8 cores.

| Version | Movements | False | Cause |
| --- | --- | --- | --- |
| Every replaced event counts | 3,369 | up to 11 | Refreshes and movements from before the reply |
| `MovementFilter` counts the movements that replies have shown first, and ignores events before the second reply | 6,091 | up to 13 | After an overflow, the second poll follows within 50 ms, before the backlog ends. The closed contact of a pair alone showed OPEN during travel. |
| A pair needs both contacts; events within 2 s of one that preceded the stream's first reply are ignored | 5,261 | 0 | |
| The same in a restoration | 4,819 | 2 | An overtaken event that the other gateway had passed on |
| Such an event does not count; the same seed | 4,912 | 0 | |

The first two counts are upper bounds: the script then also missed some true trips. Ignoring all events for 2 s or 500 ms after the first
reply lost a real trip in `PilotSimulationTest`. A station with a backlog always sends some of it before that reply, and a quiet one does not.
Time tags cannot order events against replies, which have none.

The cost: a trip and reclose that no poll sees is not journaled in those 2 s, or for 15 s after an event of that switch was lost. The
point still becomes unknown, which voids its permits.

A real trip during an unanswered command still blocks both switches with `ADDRESS_UNVERIFIED` (73 of 32,775 decisions in the last run).
Withdrawing the suspicion when the command fails at once would spare some. It was not kept: the state cannot tell a command that was
never sent from one that a station rejected and then executed on another switch.

The specification requires that lock: a trip cannot be told from a wrong address, because a select may operate. A trace of a restoration
on 60 IEC 104 stations had two suspicions. One ended after 128 ms, when the commanded breaker opened. The other was a trip 6.7 s after an
opening whose select was never confirmed, and caused all 28 refusals. Of 62 failed commands, 6 had never been sent, and none of those led to a suspicion.

One lock was not required. A chattering contact was recognized only while the command was awaited, so its second arrival released
nothing if the command had failed in between. The suspicion itself now decides, for 60 s from the dispatch.
