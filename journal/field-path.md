# The field path

**Status.** Gateways run only the *owner path* (`gateway.owner`, `state.ownership`). The replicas keep the *exchange path* of 4.0.0 for the upgrade.
[Next steps](#next-steps) lists what remains.

## Problem

Two gateways interpret one unnumbered source, keep acknowledged events in memory, and reconcile them by timers. Each fix in that design has
brought a new corner case: see [unconfirmed events](unconfirmed-events.md), whose latest fix itself needed a second one.

| Option | Verdict |
| --- | --- |
| Both gateways poll and write a log, and a replicated merger joins them | No pause at a takeover. In a model, it gave a wrong reading in five steps when the RTU sends each event to one connection. |
| One fenced owner, without a disk | Without a quorum it must lose events or stop the SCADA's data. |
| Acknowledge only what is committed | The smallest, but the SCADA's data stops with the quorum. |
| Consensus among gateways | Needs a third gateway, and still an owner. |
| **One fenced owner with a write-ahead log** | Chosen, and the only one built. Safety rests on the Raft log and explicit gaps. The write-ahead log only completes the history. |

## Rules

The `StationProfile` states what the protocol does not reveal: `eventQueue`, `maxCacheAgeMs` (C below) and `mirrorsOriginator`.
A *stream* is one started connection of one station. The *fence* is the time after which no other connection can get an event:
the start itself, or for a `shared` queue the previous owner's lease of 2 s plus t1.

| Rule | Content | Code |
| --- | --- | --- |
| R1 | The leader logs `GrantOwner`. Only the latest stream of the current epoch changes readings. Other records add movements, command results and contradictions. | `StationOwners`, `OwnershipAgent`, `StreamApplier` |
| R2 | A grant, a new stream, an overflow or an RTU restart is a gap: the station is unknown until a poll that was sent C after both the gap and the fence (the *quarantine*). | `ReadingInterpreter` |
| R3 | A value is known if a poll returned it and the retained event agrees. An event stays until a poll agrees that was sent C after it. A contradicted value stays unknown across gaps. | `ContactInterpreter` |
| R4 | A frame is acknowledged when its records are committed, or synced if the window is full or t2 expires. Never from memory. | `FrameAcknowledger`, `StreamWriter` |
| R5 | An equal position and time tag is a duplicate. A movement is `EVENT`, `INFERRED` from a reply, or `POSSIBLE`. Tags order the history, and never a reading. | `MovementRecorder` |
| R6 | A command is synced before its first frame, and never sent twice. Movements are attributed by their order in its stream. | `CommandTracker`, `SwitchEventReporter` |
| R7 | With `mirrorsOriginator`, only data between the matching confirmation and termination proves freshness. | `Poller` |

### Choices made while building

- **Records are numbered for each gateway process,** not for each stream. The replicated state then needs one cursor for a process.
- **The driver keeps the poll schedule.** It depends on the protocol's ambiguities, and both paths needed the same one.
- **An event of a commanded switch waits up to 300 ms** for the command's result, unacknowledged. Some RTUs prove the cause only afterwards.
  A proven command also explains a `POSSIBLE` event.
- **Contradictions travel with the grant,** so the gateway applies R3 alone, and the replica only stores them.
- **An inferred movement waits 15 s for its event.** A later event of the same stream is a new movement.
- **Each poll has a random originator address.** Ranges for each gateway would need configuration, and would repeat after a restart.
- **The write-ahead log reuses the frames and the storage interface** of the [Raft log](log-storage.md), and so its simulated disk.

## Planned handover

A takeover costs the fence plus C, and an upgrade should not. For an `exclusive` RTU, the successor first opens its connection without starting it.
The owner waits until no command runs and a later poll is answered, which proves that nobody else has started. It then logs a `Handover` with its
retained events, and acknowledges nothing more, so the RTU repeats the rest. The successor continues without a quarantine only on that same connection.
An answered poll was chosen over STOPDT, because it needs nothing new from the driver or the RTU. 

The previous owner's readings remain, and age with their watermark, until the successor's first poll. The replicas compare the two sets, which hides a change and change back.
So the successor first reports as unknown each point whose events have shown another value, or, as a listening standby, have changed it since 2 s before the last watermark. An owner with an event backlog does not hand over.
The first version made the station unknown in between, for under 0.2 s, which voided its permits. The Python model predates this; `HandoverSimulationTest` and the random faults cover it.

**Spreading the owners.** A hash of the gateway's and the station's id prefers one gateway, and the leader offers it a handover after 5 minutes as a standby. Counting the stations of each gateway
would balance exactly, but needs state and moves more stations when a gateway is added. A proxied station stays, because its SCADA would reconnect, and so does one without attested continuity,
because a takeover costs a quarantine. The price is that no command can be delivered between the two owners, for about three round trips.

A `perConnection` RTU hands over to its [listening standby](#what-the-first-version-lost). A `shared` RTU has no handover, and neither has one whose `exclusive` is only the default:
nobody has attested that it repeats events. A handover expires after 8 s of log time, because a restarted gateway may start without a leader after 10 s.

`testing/field-model/field_model.py` enumerates one switch, two gateways and the log. A full run takes minutes, and CI does not run it.

| Case | States | Result |
| --- | --- | --- |
| `exclusive` handover | 1,158,996 | Holds |
| With three changes and no fault; with a grant | 37,521; 118,053 | Holds |
| `perConnection` handover; with a grant (both before the model's last edit) | 3,283,580; 1,618,478 | Holds |
| Without the retained events | | A wrong reading |
| On another connection; without the answered poll; during a gap; without the overlap | | Each loses a change outside a logged gap |

## What the first version lost

It lost 283 of 834 trips on the default profile, against 63 of the exchange path, and 93 against 50 on `perConnection`.

| Cause | Options | Chosen |
| --- | --- | --- |
| The simulator had no shared queue: its "shared" RTU gave each event to both connections, and kept none in between. That flattered two polling gateways. | | `SHARED_QUEUE`. On it the exchange path has wrong readings. |
| A `perConnection` RTU repeats nothing, so the 2 s until a silent owner is replaced were lost. | A shorter timeout only narrows that. Uploading the standby's events at once needs the merger again, and puts them ahead of a command's confirmation. | **A listening standby.** It starts its connection, never polls, and keeps events in memory. At a grant it reports those since the last watermark, as a backlog. It has then seen every event for C, so the takeover needs no quarantine. |
| After a loss of the leader, a gateway that had just reconnected could win over the one that had listened. Two closed connections within a minute started the backoff for a foreign master. | | The oldest standby is preferred, and only a single active connection can count as evicted. |
| An expired lease closed the connection, so 2 s without a leader cost 25 s. | | **It only stops the acknowledgements.** The RTU then ends the connection within t1, as after a lost close. An outage under t2 causes no gap. |
| A station that lags for both gateways looked like a dead link. Each grant closed the previous connection, so that none lasted. | Test frames from every standby all the time take a tenth of a 9.6 kbit/s line. | **The standby tests its link on request,** before it replaces an owner that is only silent. |

Recording a newly tagged event that equals the known position as `POSSIBLE` was planned, and dropped: a refresh looks the same, so every gap would invent trips.

### Doubled trips

A reply overtakes a refresh of the old position, which then looked like a close, and the real event like a second trip. R5 without any order of tags cannot tell that from a real close.
`MovementRecorder` now keeps all uncompleted inferences, lets events complete them in order, and ignores an event against them if its tag is older than the reading's upload.
An event of a backlog or of a previous owner is placed among the stored ones by its tag. A wrong clock can only double or drop a line of history.
The first attempt compared tags with the leader's wall clock, which the simulation rightly sets wrong by a day. The gateway's clock is the one that stations follow.
The gateway reports no event that repeats its previous one; before, each refresh was a record.

### What a second reader found

| Finding | Fix |
| --- | --- |
| A contradiction that a replaced owner had not committed was dropped, and a frozen cache was believed | Late records update the stored contradictions, and the grant carries them to the running stream, which corrects those that its own events supersede. A first version never let a late record end one, and left a point unknown when a trip and its reclose came in two uploads |
| t1 runs only while a frame is unacknowledged, so a dead owner's connection could outlast the fence by t3 | On `shared`, the latest frame is never acknowledged. With w = 1 the fence includes t3 |
| Discarding a retained event after two different ones before the fence also discarded that of an ordinary movement | Only an older tag shows that a shared queue has reordered them |
| A gap discarded the readings that permits retain; a stream without a command delay passed for a station link; a handover forgot undecodable data | Each is fixed where it arose |

### Needless takeovers

The 200-fault check failed `RECOVERY` twice after `HOLD_DISPATCHES`, which blocks all messages from the replicas to the gateways. Its record is gone, but a new run of 60 faults showed takeovers of whole gateways without a need:

| Trace | Fix | Test |
| --- | --- | --- |
| Each gateway closes its connection after 3 s without progress. The leader granted all stations of the first to the second, 33 ms before that closed too. After the fault they had new connections, SCADA interrogations and quarantines. | A keep-alive states the age of the oldest unanswered one, and from 2 s on its gateway gets no grant | `standbyThatDoesNotHearTheLeaderGetsNoGrant` |
| After a pause of both gateways, the standby took its own pause for a lost quorum, and started 15 connections for the SCADA within 1 ms | A gateway is leaderless only 1 s after it has resumed | `resumedStandbyDoesNotStartForTheScada` |

### Openings at a silent station

With 420 dialed stations, restorations had a slowest answer of 158 to 174 ms outside any fault. By reading, an opening at a silent station waited 150 ms from each of the standby's link tests, which such a station never answers.
It now waits 30 ms plus the standby's round trip to the leader, and the full time only once a start is under way (`openingAtASilentStationWaitsOnlyBrieflyForTheStandby`).
The price: if only the owner's link has failed, and the standby's has a round trip above 5 ms, an opening during its test can go to the dead link.

### The station link's reports

A trip and reclose was lost if the only gateway that had received it reached no replica and was killed.

| Option | Verdict |
| --- | --- |
| Record streams for the station link too | It would delete about 600 lines, but replaces the path of every update, and the deduplication of two gateways. Not built. |
| A record that wraps a report | Every gateway would need the owner path, and the log would get each report twice. Not built. |
| **Save the uncommitted reports once no commit has come for 200 ms** | Chosen (`ReportLog`). The next process sends them like a resend, so the replicas and the log's format are unchanged, and nothing is written while commits arrive. |

The station link has no acknowledgement that could wait for the disk, so the last 0.4 s before a kill are still lost, and count as a gap. Reports of another catalog are dropped.

### Uncommitted contradictions

Without a quorum, an owner acknowledges an event from its disk. If it then dies, its successor believed a cache that is older than the profile states. Release 4.0.0 did not.

| Option | Verdict |
| --- | --- |
| A rule in the replicas | Impossible: the log and the frames are the same as when the switch has moved there and back, which must read as known. |
| Acknowledge a contradicted event only after its commit | It needs no other process, but the RTU's window fills with replies, so the SCADA's data stops with the quorum. |
| The standby uploads a copy of the owner's records | It would also save the history, but its upload advances the cursor of a stream that may still be current. |
| **The status between gateways lists the uncommitted contradictions** | Chosen, and the only one built (`ContradictionExchange`). At the next grant they become late records. It can only make a point unknown. |

An announcement from before the station's last watermark is dropped, since it may have ended. The case that remains is that of 4.0.0: the owner reaches nobody, or dies within the 250 ms between two statuses.

## Upgrade

An upgraded gateway dials nothing under a leader of level 4, and gets no grant while a gateway of 4.0.0 for that station is connected. The first grant converts the leader's
event log into `Relay` records, and the logged unconfirmed events into contradictions. Closing the session of an old gateway that returns would not stop its polls, and it would take
a shared queue's events. So it gets a catalog without its stations. An old gateway that is only cut off from the replicas cannot be fenced.

With the 4.0.0 binaries and an absent SCADA, 100 of 100 events that were sent during the upgrade of all five processes arrived once and in order. That run found that
the connection report had a field that a level-4 leader rejects, which no simulation had shown.

## Measurements

`FieldPathComparison` with `-Dsimulation.seedCount=100`: one breaker trips and recloses during 60 s of random faults, 834 times in all for each row. The exchange path ran at 3569b03f.
Times are simulated, and count only while there is a leader. A wrong reading is a known one that has differed from the breaker for 2.1 s, sampled every 20 ms.

| RTU | Path | Lost trips | Surplus trips | Station not fresh, s | Wrong readings |
| --- | --- | --- | --- | --- | --- |
| `perConnection`, no cache | Exchange | 50 | 0 | 656 | 0 |
| | Owner, first version | 93 | 2 | 909 | 0 |
| | With the listening standby | 67 | 0 | 889 | 0 |
| | And the oldest standby first, without a backoff | 57 | 0 | 877 | 0 |
| `exclusive`, image of 5 s ago | Exchange | 99 | 0 | 901 | 0 |
| | Owner | 50 | 0 | 2,095 | 0 |
| Default profile, a true shared queue, image of 5 s ago | Exchange | 206 | 1 | 641 | 2,879, in 79 seeds |
| | Owner | 66 | 0 | 4,950 | 0 |

Lost and surplus trips are differences of counts in each seed, so one can hide the other. The remaining losses were not traced; the faults include restarts of the RTU, which empty its queue.
`perConnection` is still slightly worse than with two polling gateways, whose merger it saves. The default profile pays with unknown time for right readings.

`OwnerTakeoverSimulationTest` asserts how long a station is unknown:

| Case | Time |
| --- | --- |
| Takeover, `exclusive`, C = 0; 1 s; 10 s | Under 0.5 s; 1 to 2 s; 10 to 11 s |
| Takeover, default profile | 27 to 28 s |
| Planned handover | Under 0.2 s |

lib60870 2.4.0 served three stations, with one gateway killed, stopped and paused in turn, and a trip and reclose at each fault. All 10 movements of each station were recorded once.
After 2,000 events into its queue of 100, the readings were right.

| Its mode, and the profile | Fresh after a kill, s | After SIGTERM | After SIGSTOP |
| --- | --- | --- | --- |
| One redundancy group; `exclusive`, C = 0, `mirrorsOriginator` | 0.2 | 0.3 | 2.1 |
| A group for each connection; `perConnection`, C = 0 | 0.1 | 0.7 | 1.9 |
| One redundancy group; the default | 27.2 | 28.1 | 28.9 |

### Real processes

The fault check ran once with 200 field and network faults and 30 mixed RTUs, on five shared cores (6e587752). **It failed.** The safety rows held.

| Promise | Violations | Cases | Note |
| --- | --- | --- | --- |
| `TRIP_RECORDS` | 0 | 21,214 | |
| `COMMAND_RECORDS` | 0 | 307 | |
| `OPENING_EXCEPTION` | 3 | 15,239 | [Partly open](bugs/lagging-station-records.md) |
| `ANSWER_TIME` | 3,023 | 13,289 | The cores were overloaded; not repeated on idle ones |
| `RECOVERY` | 24 | 200 | Up to 11.5 s, against a bound of 5 s that ignored the RTUs' quarantine. With 8 s more for those RTUs, 2 remain, both after `HOLD_DISPATCHES` |

After the fix of the [needless takeovers](#needless-takeovers) (2fb85724), it ran again on three cores, with 3 replicas, 1,500 updates a second and 17 kinds of field, gateway, leader and network faults. Only `ANSWER_TIME` failed.
The earlier run's options are not recorded, so this is no exact repetition. The later handover, saved reports and second version of the [travel evidence](bugs/false-trip-commanded-opening.md) were not in it.

    scripts/fault-check --directory=DIRECTORY --stations=30 --replicas=3 --iec104-percent=100 --update-rate=1500 --command-rate=5 --faults=200 --skip-expiry \
        --kinds=KILL_LEADER,KILL_GATEWAY,PAUSE_LEADER,PAUSE_GATEWAY,PAUSE_GATEWAYS,PAUSE_FIELD,ISOLATE_LEADER,ISOLATE_GATEWAY,ISOLATE_ALL,HOLD_DISPATCHES,DELAY_TELEMETRY,LAG_STATIONS,SILENCE_STATIONS,RESTART_STATIONS,DROP_STATION_LINKS,DELAY_SCADA_EXECUTES,LOSE_PACKETS

| Promise | Violations | Cases | Note |
| --- | --- | --- | --- |
| `TRIP_RECORDS`; `COMMAND_RECORDS` | 0; 0 | 18,229; 144 | 316 recorded trips for 110 real ones, which the checker allows during faults |
| `OPENING_EXCEPTION` | 0 | 15,454 | With the checker unchanged |
| `SECTION_CHANGE` | 0 | 1,027 | |
| `RECOVERY` | 0 | 200 | Median 0.14 s, at most 3.9 s |
| `ANSWER_TIME` | 27 | 6,401 | p99 130 ms, at most 1.6 s |

With 420 IEC 104 stations and 150,000 updates a second, each of two gateways used 0.35 cores, or 0.85 for 1,000 stations. That is one sample on overloaded cores, with 407 stations fresh.

One run of `bench --iec104-stations all --stations 1400 --update-rate 500000` on 12 shared cores (220afa81, with a flight recording) kept every station fresh. The gateways used 1.90 and 1.50 cores,
or at most 1.36 each for 1,000 stations. Answers had a p99 of 31 ms and a maximum of 72 ms. It was not run with 4,200 stations.
With a leader kill (a78cd68b, one run each), the gateways used 2.22 and 1.71 cores, the slowest answer took 171 ms, and 232 answers of the warm-up took over 250 ms.
A restoration on 420 stations with a leader kill had a p99 of 88 ms and a maximum of 166 ms, which misses the 50 ms. That preceded the [shorter wait](#openings-at-a-silent-station), whose gain was not measured on processes.

A further fault check (a78cd68b; 70 faults with lost majorities, 60% IEC 104, three cores) **failed**: `OPENING_EXCEPTION` once in 7,208 cases ([traced](bugs/lagging-station-records.md#trace)), `RECOVERY` once with 5.4 s after a pause
of both gateways (not traced), and `ANSWER_TIME` for 685 of 11,908. It recorded 90 trips for 64 real ones.

The 24 scripts that reproduce earlier field bugs ran once on real processes (a78cd68b). They assume the default profile of 4.0.0, with two started connections. Nineteen held unchanged.

| Script | Result |
| --- | --- |
| field-10, new-6 | Their set-up fails on one started connection and the quarantine. With `perConnection` and no cache, both hold. |
| field-13 | Fails, as its known issue states. |
| field-14 | Fails, but by reading its RTU queues the events for a connection that is never started, so that no gateway can receive them. |
| field-15 | Its set-up fails on the quarantine. With `perConnection` it **fails**, which it did not on 4.0.0: untagged events in the successor's initial backlog repeat a commanded opening, and count as a trip by rule R5. |

A 4.0.0 gateway's 100 buffered SCADA events were delivered in order after its upgrade. `scripts/upgrade-check gateway-first` passed its audits and restores, but failed on requests answered with 429, on shared cores. The other order was not run.

Notes in [bugs](bugs) from before the switch start with the present status and tests.

### All stations dialed

These ran on an otherwise idle virtual machine with 32 AMD EPYC cores, three times each. *Host wait* is for how long its cores waited for the host, summed over a round. Times are in ms.

    scripts/hard-traffic standard faults --seed 5151 --iec104-stations all    # or --dnp3-stations all

That is the standard load in a restoration, with a paused, a slow and a killed leader, at 02f9120b. No run had an accident or a mismatch.

| Host wait, s | IEC 104: p50, p99, maximum | In the pause, slowdown, kill | DNP3: p50, p99, maximum | In the pause, slowdown, kill |
| --- | --- | --- | --- | --- |
| 32 | 5.4, 22, **55** | 40, 55, 20 | 5.7, 22, **80** | 39, 55, 35 |
| 694 | 13, 58, 117 | 104, 117, 106 | 8.0, 43, 123 | 48, 43, 74 |
| 2,867 | 133, 1,119, 10,002; 2 failed | 893, 10,002, 2,327 | 56, 770, 1,435 | 224, 1,435, 1,435 |

The maxima of 160 are gone, but **the target of 50 is still missed** in the one quiet round. Both 55s are the start of the slowdown, spent in routing and in the client.
The 80 was 74 in the leader's queue outside any fault, which fits an opening that waits for a starting connection; no trace confirms that. Other peaks of 25 to 46 fit the [wait for a link test](#openings-at-a-silent-station).

    ./interlock bench --https --stations 4200 --iec104-stations all --update-rate 1500000 --command-rate 600 --ramp-up 5 --warm-up 15 --duration 15

| Commit | Host wait, s | Stations not fresh, mean | Cores of the two gateways | p50, p99, maximum | Failed |
| --- | --- | --- | --- | --- | --- |
| 42c6377d | 100 | 4,147 | 4.3, 4.3 | 10,002 throughout | 6,247 of 11,786 |
| | 1,961 | 4,200 | 2.3, 2.2 | 10,002 | 8,261 of 10,315 |
| | 1,898 | No report in 170 s | | | |
| 495780aa | 1 | 0 | 3.6, 5.2 | 5.8, 25, 53 | 0 of 16,846 |
| | 8 | 0 | 4.2, 5.0 | 7.5, 38, 83 | 0 of 16,844 |
| | 858 | No report in 130 s | | | |

The two commits ran on different hosts, not in alternation. The first had at most four event loops, and 4.3 cores show them saturated. There is now one for each 400 dialed stations, and the busier gateway uses 1.2 cores for each 1,000.
The same commit decodes a time tag only for a new position. That was 18% of an event loop's samples in one profile of 210 stations on three cores; its own gain was not timed.

**On the starved host the new build collapsed too.** The gateway reached its limit of a million uncommitted records, and closed its connections. Two effects feed such a collapse, by reading:

- The uploader resent everything once its oldest upload was 1 s old, although the leader was committing. It now resends only after 1 s without any commit. With a leader that needs 200 ms for each upload,
  about 300 of 400 events had arrived 4 s after the last one, and now all have (`slowLeaderGetsNoGrowingBacklogOfResends`). The large run was not repeated with that.
- After each overflow, the first event of every switch is a record, even if it repeats the position. The benchmark refreshes every switch, so that is 380,000 records. Omitting them was tried and reverted: such an event can be a change whose counterpart was lost.

## Assumptions about IEC 104 that were wrong

| Finding | Fix | Limit of the test |
| --- | --- | --- |
| A command frame arrived 26 s after its socket was closed | `TCP_USER_TIMEOUT` is 80% of `maxCommandDelayMs` | A full receive buffer, not a real partition |
| A connection attempt ended after 2 s instead of t0 | `ConnectRace` keeps an attempt for t0 | |
| An unsupported type at a listed address was ignored | It makes the point unknown | |
| A second TLS 1.2 renegotiation closed the connection | The cause was BoringSSL, so TLS 1.2 links use the JDK's provider | |
| Certificates needed `urn:interlock`, and the cipher suites were fixed | The settings `certificate` and `cipherSuites` | Only with a CBC suite: the JDK's policy disables DHE and RSA key exchange |
| Replies were thought to have no request id | `mirrorsOriginator` | Only against the simulator |
| lib60870 drops events without an overflow signal | Polls correct the readings, and the docs state the limit | `SILENT_OVERFLOW`, and lib60870 itself |
| Cause 11 (remote command) was unused | It proves a command's movement, also across a takeover. Cause 12 (local command) stays unused: such an opening counts as a trip anyway | |

## Size

The gateway was meant to end up below the 12,227 lines of 4.0.0, and has not: without DNP3 it had 14,631 after the extraction of the code that both protocols share, and before the saved reports.
Two searches for unreferenced members and for repeated runs of six lines found about 20 lines to delete, and then none: of 50 similar pairs, 47 share only their shape, and the other three are a test and two short stretches of the two protocols' wiring. The event exchange that the design removed was smaller than the owner path (2,989 lines), which replaces
code in the replicas too. Most of that can go only in the next release.

## Next steps

1. Let a replaced owner read the confirmation of a running command before it closes: after a pause, that command can stay `IN_DOUBT`.
2. Save the events of a listening standby; see [the lost trips](bugs/trips-lost-during-faults.md).
3. Send a new leader the connection states in parts. With thousands of IEC 104 stations, one message occupies its state thread. A gateway must count as present only after its last part, or the other takes its stations.
4. Send an earlier watermark while uploads lag by more than a poll interval. Only the latest is kept, and it waits for its records, so all stations turn stale.
5. One release after 5.0.0, delete the replicas' `EventLogStore`, `StreamSelector`, `OldGateways`, the unconfirmed events of `StationDiagnoses`, `StreamMerger`, `MovementSequence` and `TakeoverEvidence`.
