# The SCADA proxy and the single active connection

## Problem

Operators switch from their SCADA, whose commands did not pass through the service. An IEC 104 master has no request id, no user
and no way to read a reason, and it retries blindly after a failover. Many RTUs also allow one active master: against such an RTU the
two gateways evicted each other twice a second.

Only the chosen designs were built. The alternatives below were rejected by argument, not by measurement.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How does a command reach the leader? | Over the gateway's open connections to all replicas | HTTP with a token: a second failure detector, and a secret on each gateway |
| What keeps an execute from running late? | The request names the connection's epoch and a deadline on its clock, and the dispatch copies both. | A timeout at the leader: a paused leader does not know how long the request waited in its socket. |
| Who cancels a selection? | The leader, whenever no gateway holds its request open | A cancel message: it is lost with the gateway, and the backup's select is then refused for 30 s. |
| When is an execute confirmed? | At the leader's reply or at the command's delivery, whichever is first | Only at the reply: a leader that dies between the two would leave a command that ran with a negative confirmation. |
| Where are retries recognized? | In the replicated state, with expiries shifted across a jump of log time | In the gateway: the retry arrives at the other one. Without the shift, the 31 s jump of a restart would end the 30 s window at once. |
| When does the standby take over? | If the station is stale and the gateway or its connection is silent | On staleness alone: on a slow link the SCADA's interrogation makes the station stale, the takeover disconnects the SCADA, and it interrogates again. |
| When is the old gateway stopped? | After the new one's STARTDT is confirmed | Before: a silent RTU would cause a takeover every 2 s. |
| Does a second SCADA connection evict the first? | No; each started one has its own queue. | As in a redundancy group: a faulty master would then harm the other. |

## The proxy on the owner path

Release 4.0.0 copied buffered events from memory to memory, between the gateways and the leader, in about 1,500 lines, and still lost them in five listed ways.
With [one owner](field-path.md) they are records. `gateway.relay` has what no protocol affects: the buffer, its records, the fetch of a backlog, and the life of a
switch command. `gateway.proxy` has IEC 104: the link, the routing of responses, and the encoding. An architecture test keeps them apart.
Earlier bug notes about the event log name tests that were deleted with it.

Only the chosen designs were built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is replicated? | Status events | Measurements too: they are the unreduced telemetry. They have their own capacity, because 357 a second displaced a trip in 28 s. |
| How does a cursor name an event? | By the number of events that still wait | Sequence numbers: inherited events would need renumbering, and a dropped one could not be found. |
| How does a new owner get the buffer? | It appends `RelayStarted`, and fetches what that record has inherited, 256 KiB at a time | With the grant: grants go to every gateway, and the buffers of 420 absent SCADAs exceed a frame. The last records of the old connection would be late, too. |
| When is a late event missed? | If its stream has had no record for 5 s, and no cursor has passed it | At the end of its batch: the acknowledgement is often in the next one. At a last record: a crash writes none. |
| Does the SCADA get late events? | No. They go to the journal, with an alarm. | Followed by the current value: a breaker would briefly show an old position. No gateway knows what another has sent. |
| Does a start without a leader send the gateway's own older events? | No | The other gateway may have served the SCADA in between ([proxy-14](bugs/proxy-14-old-event-after-newer.md)). This is a loss against 4.0.0, whose gateways could ask each other. |
| What adopts such a connection? | The leader's activation, after a new grant | Any own grant: it can be outdated, and its refused marks would close the SCADA's connection. |
| When may a restarted gateway start so? | After 10 s, or once its recovered records are committed and no handover is open | At once: it would take the events that the successor of its own handover expects. Always 10 s: a new cluster that lost its quorum left the SCADA blind. |
| Do gateways still talk to each other? | One advisory message, `PeerStatus` | Nothing: an isolated gateway cannot tell its partition from a lost quorum. It would keep the SCADA and refuse its commands, or evict the owner once a minute. |

`ProxyRandomFaultTest` checks, under thirteen kinds of faults, that each acknowledged event reaches the SCADA or the journal, that no connection gets events out of order,
and that the RTU gets only dispatched commands, each once. A lying peer and a partition between the gateways are two of the kinds.
Its first version passed 30 seeds with a gateway that acknowledged from memory, because a connected SCADA or a sync 5 ms later hid the loss. One kind now removes all three protections at once.

**Cost.** `bench --stations 42 --update-rate 15000 --command-rate 6 --iec104-stations all --warm-up 10 --duration 30` left 8.6 MB of history on a replica with `--scada-proxy`, and 2.3 MB without, in one run each.
The simulator sends its position refreshes as spontaneous events, and each is a status event. They cannot be dropped as repetitions, because a transient signal reports only ON. No request failed and no station
was stale. The machine was shared, so the latencies say nothing, and 420 proxied stations were not measured.

**What went wrong.** Moving the tests found these faults of the owner path:

| Symptom | Cause |
| --- | --- |
| Shadow mode observed nothing | `ShadowObserver` read the content of telemetry entries. It now reads the changes that any entry has applied. |
| An opening was undeliverable until the first reply of a new connection | The first mark overtook the report of the link, and was not repeated. |
| An opening at a station that had been silent was lost | The standby's link test succeeded first, and the grant closed the connection with the select on it. |
| A contact in travel read `UNCONFIRMED` after a takeover, which has weaker rules | A contradiction stored only the contradicted value. |
| Two addresses became suspect at a lagging station | A trip from before a command arrived after its dispatch ([lagging-station-records](bugs/lagging-station-records.md)). |

**Weaker than 4.0.0.** A cache that is older than the profile says is believed while the contradicting event is only on the disk of a replaced gateway
([known bug 3](bugs/known-bug-10-buffered-events.md)). The first version of late contradictions locked a switch that a later stream had seen move back, so the state now orders streams.

## The restore

A restore can lose a dispatched command that IEC 104 cannot list ([operations-2](bugs/operations-2-restore-forgets-command.md)). The replicated `RestoreWindow` therefore makes every switch
pending, and each gateway's `OpenCommands` only shortens that. A missing message then costs time, and no safety.

| Rejected | Why |
| --- | --- |
| The owner adds the pending switches, from lists that the leader relays | A lost message would leave a switch known. |
| Reading `CommandAccepted` from the write-ahead log | Committed files are deleted, and a restore loses exactly such commits. A gateway states its uptime instead. |
| Counting in plain log time | A jump of 31 s would end the window early. Its origin moves with each jump. |

A third gateway that was added after the backup, and is down after the restore, is not awaited.

## Measuring a profile

`interlock stations probe` is in the CLI, so that no gateway loads it. It takes events that an owner would then lack without a gap, so it refuses a station that a gateway serves.
It recommends `exclusive` only if an unacknowledged event is repeated, because a handover relies on that. A frozen cache agrees with every second event, so a change
that no poll has shown prevents any recommendation.

## Next steps

- Measure 420 proxied stations on an idle machine, and run the probe against lib60870. It has met only the test outstations.
- Make the commands that shadow mode relays durable ([shadow-command-lost-in-crash](bugs/shadow-command-lost-in-crash.md)).
- Decode missed events in the journal. They are hexadecimal, because the archive knows no protocol.
- Without a quorum, uncommitted records stay in memory, and a million of them close the connections. Read them back from the write-ahead log instead.

## Transparency

The first proxy sent its own command frames. That defeated the RTU's check of the time tag, and one set of settings had to fit all switches.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where do the SCADA's frames wait for the dispatch? | In the gateway, by device, action and deadline, beyond the SCADA's connection | In the log: only this gateway can execute the command anyway. In the session: a disconnection would restore the gateway's own tag. |
| Which tag has a select that waited for the operator? | The execute's, if both were equally old on arrival | Its own: an RTU with a tolerance of 10 s would fail every slow operator. Always the execute's: an outdated select would pass. |
| Which poll data is relayed? | A value that changed between two replies and is still unsent at the next | Any that differs from the last one sent: a cached reply would revert an event in the SCADA, and a reply that overtakes an event would precede its time tag. |
| When does a poll time out? | After 8 s without reply data | 8 s after the request: a general interrogation at 9.6 kbit/s takes longer. |
| What follows `FOREIGN_MASTER`? | STARTDT after 10, 20, then every 40 s | Waiting for two operators: a flapping link left the station unknown, and its openings went to an ended connection. |
| An opening during that time? | It activates the standby, and waits up to 150 ms from then | Refusing it once: a second request in an emergency. Waiting 150 ms from the request: at silent stations, that raised the median emergency opening of a proxied storm to 71 ms, from 11 ms without proxies. |

The return of a quorum disconnected the SCADA because a leader without a quorum loses both gateways, and then activated the first
to return. A standby that has been in contact for under 1.5 s now waits for the other configured gateway. Real processes
then kept the SCADA in 8 of 8 pauses of a quorum.

One execution in 4,257 had started 4.39 s after the SCADA's execute, against a bound of 4 s. That bound adds the delivery deadline and
the select timeout, but the RTU operated on the select, which had waited in its socket during a pause. No gateway can recall a sent frame. Only
the time tag (5 s in the simulator) bounds such a station, and `maxCommandDelayMs` (10 s) already covers it, so the check now uses the tag there.

## Measurements

32 cores (AMD EPYC), nothing else running, 420 proxied stations, 150,000 updates and 60 commands a second, three runs each.

| | p50 (ms) | p99 (ms) | Maximum (ms) |
| --- | --- | --- | --- |
| Select to confirmation, 35 s | 3.9, 4.1, 4.8 | 9.2, 8.1, 9.4 | 16, 18, 14 |
| An empty log entry over HTTP, in the same runs | 2.0, 2.1, 2.5 | 5.4, 5.1, 6.5 | 7, 6, 8 |
| Select to confirmation, 30 s with a leader kill and `RelayBenchmark` | 4.4, 4.8, 4.8 | 12.8, 14.6, 13.0 | 131, 144, 134 |
| Delay added to an event, in those runs | 1.2, 1.2, 1.2 | 3.2, 3.1, 3.2 | 10, 15, 8 |

Each relay run compared 305,000 ASDUs with those of a master that read the stations directly. None was missing or out of order.
The commit is the lower bound of a select. The gateway reads its sockets every 2 ms, which accounts for 1 ms on average in both figures;
[gateway-transport.md](gateway-transport.md) has what that saves. The targets of 15 ms and 10 ms were met without changing it.

Two fault checks ran with all 420 stations proxied, on a shared machine. The first, with 30 faults of mixed kinds, passed. The second had
36 faults of gateways, leaders and quorums. Neither broke a safety promise, in 7,940 cases of `SCADA_COMMANDS` and 12,933 movements.
The second missed the 5 s of `RECOVERY` after both kills of the whole cluster (23.2 s and 9.6 s), at a load average of up to 146 on 32
cores. In the shorter one, the replicas needed 5 s after their start to elect a leader. Three further kills each, at a load average of about 40, took
8.3 to 9.1 s with proxies and 7.5 to 11.8 s without, so the proxy is not the main cause. None ran on an idle machine.

## What went wrong

- A gateway that restarted without a quorum waited for the model before it used its RTU connection, which left the SCADA blind. It
  now relays after 10 s.
- The first limit was 20 commands a second for a connection, below the storm's rate if one station gets most of it. It is now 200.
- Each STARTDT queues the whole event buffer, so toggling data transfer was cheap for a master and costly for the gateway. It now
  counts as 100 frames.
- With the repeat check and the deadline removed, a fault check of 12 stations and 8 faults reported 74 repeats, but no late
  execution. A fault that silences a gateway cancels its selections, so few executes can arrive late. `DELAY_SCADA_EXECUTES`
  selects first and then raises the delay gradually. Two of those faults gave 5 late executions without the deadline, and none with it.

## Restoration through a leader kill

`bench --https --scenario restoration --warm-up 12 --duration 25 --kill-leader-after 10`, three seeds, all processes on one otherwise idle machine.

| Path | Commit, cores | Slowest answer (ms) | Requests without a decision, of about 2,450 |
| --- | --- | --- | --- |
| `--iec104-stations all` | b2f00cc3, 32 | 225, 260, 235 | 0 |
| the same | 6533bc42, 8 | 193, 201, 160 | 0 |
| `--scada-proxy` | 574efe3d, 32 | counted as 10 s | 20, 19, 18 |
| the same | 6533bc42, 8 | counted as 10 s | 11, 13, 36 |

The failures had nothing to do with the leader. In a run with 51 of them, all were requests to stations that the storm had silenced, whose
SCADA connection had closed or had just been replaced. The benchmark sends those through the API, but took the proxy's own confirmations for data of the station, and so
missed the outage wherever an operator kept selecting. With that fixed, three runs on 32 cores had no failure in 7,399 requests, and a maximum of 160 ms.

The storm over IEC 104 on the same 8 cores had a p99 of 21.9, 15.3 and 17.1 ms, against 20.4, 12.8 and 14.5 for an empty entry.

The bound of 5 s on a late execution equalled what the station enforces, so it could not fail. It now needs a pause of the field.

## Undeliverable openings

In three restorations over IEC 104, 903 of 904 refusals with `UNDELIVERABLE` (repetitions included) were at a station that was silent,
and one came 62 ms after its return. With proxies it was 221 of 221. The fault check found these false ones:

| Case | Cause | Change |
| --- | --- | --- |
| For up to 1 s after an overflow | The leader waited for the standby to cover the gap, which only a station link allows. | It takes the snapshot at once, and an opening waits up to 150 ms for it. |
| A silent RTU returns and confirms both gateways' STARTDT | The leader deactivated each in favor of the other. | A gateway with a deactivation under way is not preferred. |
| A select within 100 ms of a gateway's pause | It was dated from the start of the pause. | Only executes are. |

Five more followed a restart of the whole cluster on 8 saturated cores, 5.2 to 6.0 s after it: the cold leader left selects waiting for 1 to 2.1 s.
Two later runs of that seed had no false refusal, but still missed `RECOVERY` after both restarts, with up to 15 s.

## Broadcast interrogations

| Option | Verdict |
| --- | --- |
| One interrogation for each known common address | misses one that has no row and has sent nothing |
| Relay it, and resume polling after a short timeout | a late reply would count for a later poll |
| Relay it as the next poll of every common address | chosen; after a poll timeout, that gateway's next connection uses the first option |

A master and an outstation on lib60870 2.4.1 (not in this repository) ran with and without the proxy: broadcast and single
interrogations of a listed and an unlisted common address, clock synchronization, a step command, and two switch commands. Both ends received
identical ASDUs, whether the outstation confirmed the broadcast for each common address or once.
