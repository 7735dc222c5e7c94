# The field path

**Status.** Gateways in production still run the *exchange path* (`gateway.eventexchange`). The *owner path* (`gateway.owner`, `state.ownership`)
runs only in simulations, which set `Gateway.Environment.recordDisk`. Both use one driver interface and one `CommandTracker`.
[The switch](#the-switch) lists what remains. The owner path is not yet better for the default station profile: see [Measurements](#measurements).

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
| R1 | The leader logs `GrantOwner`. Only the latest stream of the current epoch changes readings. Other records add movements and command results. | `StationOwners`, `OwnershipAgent`, `StreamApplier` |
| R2 | A grant, a new stream, an overflow or an RTU restart is a gap: the station is unknown until a poll that was sent C after both the gap and the fence (the *quarantine*). | `ReadingInterpreter` |
| R3 | A value is known if a poll returned it and the retained event agrees. An event stays until a poll agrees that was sent C after it. A contradicted value stays unknown across gaps. | `ContactInterpreter`; also in the exchange path |
| R4 | A frame is acknowledged when its records are committed, or synced if the window is full or t2 expires. Never from memory. | `FrameAcknowledger`, `StreamWriter` |
| R5 | An equal position and time tag is a duplicate. A movement is `EVENT`, `INFERRED` from a reply, or `POSSIBLE`. Tags order nothing. | `MovementRecorder` |
| R6 | A command is synced before its first frame, and never sent twice. Movements are attributed by their order in its stream. | `CommandTracker`, `SwitchEventReporter` |
| R7 | With `mirrorsOriginator`, only data between the matching confirmation and termination proves freshness. | `Poller`; also in the exchange path |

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
An answered poll was chosen over STOPDT, because it needs nothing new from the driver or the RTU. The station is still unknown until the successor's first poll,
which voids its permits but keeps its releases.

A `perConnection` RTU needs both connections started at once. That is in the model, but not built. A `shared` RTU has no handover.

`testing/field-model/field_model.py` enumerates one switch, two gateways and the log. A full run takes minutes, and CI does not run it.

| Case | States | Result |
| --- | --- | --- |
| `exclusive` handover | 1,158,996 | Holds |
| With three changes and no fault; with a grant | 37,521; 118,053 | Holds |
| `perConnection` handover; with a grant (both before the model's last edit) | 3,283,580; 1,618,478 | Holds |
| Without the retained events | | A wrong reading |
| On another connection; without the answered poll; during a gap; without the overlap | | Each loses a change outside a logged gap |

## Measurements

`FieldPathComparison` with `-Dsimulation.seedCount=100`: one breaker trips and recloses during 60 s of random faults, 834 times in all for each row.
Times are simulated, and count only while there is a leader. A wrong reading is a known one that has differed from the breaker for 2.1 s.

| RTU | Path | Lost trips | Surplus trips | Station not fresh, s | Wrong readings |
| --- | --- | --- | --- | --- | --- |
| `perConnection`, no cache | Exchange | 50 | 0 | 656 | 0 |
| | Owner | 93 | 2 | 909 | 0 |
| `exclusive`, image of 5 s ago | Exchange | 99 | 0 | 901 | 0 |
| | Owner | 45 | 0 | 2,136 | 0 |
| Default profile (`shared`, C = 10 s), image of 5 s ago | Exchange | 63 | 0 | 652 | 0 |
| | Owner | 283 | 0 | 6,111 | 0 |

Lost and surplus trips are differences of counts in each seed, so one can hide the other. The first run, of 24 seeds, found wrong readings in the exchange path, which are
[fixed](unconfirmed-events.md#an-agreeing-reply-can-be-a-coincidence).

The owner path loses fewer trips only where the RTU keeps its events for the next connection. The simulated RTU of the other rows keeps none while nobody is connected,
and the simulator has no true `shared` queue. The losses were not traced. The likely causes are that time without a connection, which the lease lengthens, and that
`MovementRecorder` drops an event that equals the last known position, even with a new tag after a gap.

`OwnerTakeoverSimulationTest` asserts how long a station is unknown:

| Case | Time |
| --- | --- |
| Takeover, `exclusive`, C = 0; 1 s; 10 s | Under 0.5 s; 1 to 2 s; 10 to 11 s |
| Takeover, default profile | 27 to 28 s |
| Planned handover | Under 0.2 s |

Before the handover was added, 216 seeds of `RandomFaultSimulationTest` passed on the owner path. It has never run in a real process, against lib60870, or under load.

## Assumptions about IEC 104 that were wrong

These fixes are in use on both paths.

| Finding | Fix | Limit of the test |
| --- | --- | --- |
| A command frame arrived 26 s after its socket was closed | `TCP_USER_TIMEOUT` is 80% of `maxCommandDelayMs` | A full receive buffer, not a real partition |
| A connection attempt ended after 2 s instead of t0 | `ConnectRace` keeps an attempt for t0 | |
| An unsupported type at a listed address was ignored | It makes the point unknown | |
| A second TLS 1.2 renegotiation closed the connection | The cause was BoringSSL, so TLS 1.2 links use the JDK's provider | |
| Certificates needed `urn:interlock`, and the cipher suites were fixed | The settings `certificate` and `cipherSuites` | Only with a CBC suite: the JDK's policy disables DHE and RSA key exchange |
| Replies were thought to have no request id | `mirrorsOriginator` | Only against the simulator |

Two remain. lib60870 drops events without an overflow signal, and repeats none from a per-connection queue. Causes 11 and 12 (remote and local command) are unused evidence for R6.

## The switch

Steps 1 to 7 can each land while the exchange path runs. Step 8 is one commit.

1. **Settle the default profile.** Give the simulator a `shared` queue that keeps events, and trace the lost and surplus trips above. Record a newly tagged event that equals the
   last known position after a gap as `POSSIBLE`. Test the sequence of [overflow-repeats-trip](bugs/overflow-repeats-trip.md), with its refresh of an old position.
   Then decide whether 27 s for each takeover is acceptable, or whether an upgrade must require an attested profile.
2. **Process.** Add `dataDirectory` to the gateway's configuration and to the generated deployments. `GatewayProcess` locks it, passes it as `recordDisk`, and on a stop calls
   `Gateway.advanceHandover` until that is true or a timeout expires. Raise an alarm for a failed disk, which is now only logged, and prefer the other gateway.
3. **SCADA proxy.** Add the records `Relay` and `RelayCursor`, and a replicated buffer of 10,000 status ASDUs for each station, which a new owner sends first. Without a leader, start a connection
   on the SCADA's STARTDT, at most once a minute, send no switch command on it, and let a later grant adopt it. A handover must expire before a restarted gateway may start that way: the model assumes it.
4. **Restore.** Keep switches pending until both gateways have listed their open commands. `CommandAccepted` is written for this, but nothing reads it.
5. **Operators.** Show a quarantine's reason and end in the console and in refusals: it is now a link problem with the status `UNREACHABLE`. Show `Movement.source`.
   Add `interlock stations probe`, which measures a profile.
6. **Handover for `perConnection`,** as in the model. Then let a handover keep permits. Give the station link the write-ahead log.
7. **Migration,** at format level 5. When the last old gateway stops, the leader grants all stations, converts `EventLogStore` into `Relay` records and unconfirmed events into contradictions,
   and rejects old gateways. A gateway that is upgraded too early waits, and says why. Test it with the 4.0.0 binaries.
8. **Switch.** Make `recordDisk` mandatory. Delete `gateway.eventexchange`, `EventReplicator`, `EventLogClient`, `PeerEventLogs`, `PeerGateways` and their tests. Turn the expected failures
   of the bugs that this removes into assertions, and rewrite docs/stations.md and docs/proxy.md. Run the fault check with 200 faults, lib60870 and the benchmarks first.
9. **One release later,** delete the replicas' `EventLogStore`, `StreamMerger`'s merging of IEC 104 streams, `MovementSequence` and `TakeoverEvidence`.
