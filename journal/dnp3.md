# DNP3

**Status.** `service/dnp3` has the layers and the point lists, and `gateway.dnp3` the master. The [proxy](dnp3-proxy.md) has its own entry.

**Problem.** A utility with DNP3 RTUs cannot use the service, and a protocol converter answers polls from its cache. No maintained Java master exists under a usable license.
opendnp3 has ended, needs native code, and confirms events right after its callback, whereas we may confirm only what is [stored](field-path.md). So this is our own subset. We did not have the standard's text.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| An object of unknown size | The whole fragment is invalid | Using the values before it: an event behind it can outdate them |
| Objects that the interlock ignores | A table of their sizes, because the encoding has no lengths | Reading only inputs: opendnp3's class 0 response also has counters, outputs, strings and group 50 |
| An input with a count but no index | Invalid | Numbering it from 0, which is a guess |
| A wrong CRC | The master discards the frame, and finds the next header | Closing, the first version: each noise hit on a serial line cost a quarantine |
| An incomplete fragment | Discarded without a confirmation, also after a link error, because noise could join the segments of two | Closing: a serial line can be in the middle of a response when the connection opens |
| Sequence numbers of four bits | One outstanding request, never repeated. After a timeout, no poll until a request to disable unsolicited responses has got its empty response | Retries: a late response would count as fresh. Reconnecting, the first plan: one dead outstation would put all others at its address into quarantine |
| Qualifiers | Every combination of prefix and count | Only 0x17 and 0x28: a device sends 0x27 (opendnp3 issue 429) |
| A confirmation that a response to a control requests | Sent, before the next request | Confirming only events: a device requests it for a select (opendnp3 issue 108) |

## The driver

It makes no decision about readings, acknowledgements or commands: those are the [owner path](field-path.md)'s. The dialer, the start of a connection, the poll
schedule, the common settings, the cells and validation of point lists, the probe and the deployment's wiring moved out of the IEC 104 code, and serve both.

| Question | Choice | Rejected |
| --- | --- | --- |
| Events arrive only when read, so a trip 400 ms before an opening would count as its movement | An event read before each select. An opening that cannot wait makes its switch unknown first, and so counts as a trip | The class bits of the select's response: a busy station always has them |
| A response leaves events queued | Event reads follow at once. With a cache, the poll counts only once none is left | Counting it: the queued event is the only evidence against a cached value |
| When an overflow ends | A second gap, once the bit is clear and the queue is empty | Only at the first indication: a device that drops its newest events leaves an old one retained, which contradicts every reply |
| The fence of a shared queue | No read until every earlier fragment may be confirmed, which needs the lease | Withholding the last confirmation, as in IEC 104: it blocks the next request |
| A standby with its own queue | It reads and confirms events | Leaving them: a takeover would get hours of old events and an overflow |
| A rejected direct operate | Fails at once only for listed statuses | Any status: a concentrator's `TIMEOUT` says nothing about the output |

A second reader found that a listening standby cleared the restart indication, which could hide a restart from the owner, and the cost of a wrong CRC. Both are fixed.
Groups 101 and 102 stay unsupported: tshark cannot confirm their sizes. `readRanges` avoids them.

### Single sockets

7 of 180 simulated seeds failed to become fresh, all with an RTU that keeps only its newest connection, as opendnp3 does. The cause was in the leader, and not specific to DNP3.
A standby that had just connected counted as the survivor of the eviction that it had caused, which raised `FOREIGN_MASTER`. During that backoff no connection started, and only the loss of a started one
was evidence of a single socket. With both conditions changed, seeds 31 to 330 passed; their gains were not measured separately.

## Against opendnp3 3.1.2

`up --dnp3-config` with two of its outstations on loopback, without TLS, at 009f8b6a. Each had 300 points of every type, buffers of 100 events, and allowed unsolicited responses.
Both had `exclusive` and no cache. One run, on shared cores; times are those for which `GET /v1/links` was not `FRESH`.

| | A: closes the existing connection; class 0; select | B: closes the new one; `readRanges`; direct operate |
| --- | --- | --- |
| From the request to `COMPLETED`, three commands, each operated once | 0.34 to 0.38 s | 0.05 to 0.06 s |
| 2,000 analog events at once | 0.5 s | 0.6 s |
| The outstation is killed and restarted | 0.6 s | 0.2 s |
| The owner is paused | 0.3 s, ending after 1.5 s | Not run |
| The owner is killed | 0.3 s | Under 0.05 s |
| Three trips with a reclose after 20 ms, two of them during those faults | Each recorded once | Each recorded once |

The difference in the first row was not traced. TLS ran only against the simulator.
A second run, at eb6aaefe, followed the steps of docs/dnp3.md with the default profile up to a completed command. `stations probe` then found `exclusive` and no cache for both outstations.

## All 420 stations

`scripts/hard-traffic standard restoration --warm-up 15 --duration 22 --kill-leader-after 19` with `--iec104-stations all` and `--dnp3-stations all` in turn, at 009f8b6a, on 32 cores of an AMD EPYC virtual machine.
Its host was busy in the first rounds. No run had an accident or a mismatch. Times are in ms.

| | p50 | p99 | Maximum | Maximum around the kill | CPU seconds of the whole run |
| --- | --- | --- | --- | --- | --- |
| IEC 104 | 7.0, 6.1, 4.0 | 70, 86, 75 | 174, 163, 158 | 174, 137, 115 | 768, 725, 589 |
| DNP3 | 5.6, 4.6, 3.9 | 99, 95, 76 | 163, 158, 161 | 110, 149, 109 | 648, 634, 588 |

Both stay within 250 ms, and **both miss the target of 50 ms.** The maxima match the 150 ms for which `CommandGate` holds an opening at a silent station while the standby tests its link; no trace confirms that.

## Fault check

One run at 009f8b6a on 12 shared cores: 60 stations, a third on each protocol with mixed behaviors, 20,000 updates a second, 22 field and gateway faults, seed 4001. Only IEC 104 stations had proxies. **It failed** two rows, and the others held.

| Row | Violations | Cause |
| --- | --- | --- |
| `COMMAND_RECORDS` | 3 of 93 | DNP3 stations that operate on the select. Without a termination, that is the case which the check exempts for IEC 104, and now for DNP3. The same record then has 0 of 90 |
| `RECOVERY` | 2 of 22 | The late stations were IEC 104 ones with a slow link or a cache. Not traced |

A second run at eb6aaefe, with seed 4002, proxies on both protocols and delayed SCADA executes, **failed** only `RECOVERY`, 1 of 22, with 5.2 s after a silence. No DNP3 station was late.

## Checks

- **opendnp3 3.1.2's outstation,** built outside the repository, answered the master at the first attempt, with a point in each input variation that it supports. `RecordedOutstationTest` replays that connection.
  It showed an unsolicited null response before any request, events before static values, the overflow bit in the response that carries the remaining events, and `NO_SELECT` for an operate after a poll.
- **Object sizes.** tshark 4.0 confirms most of them in `ObjectSizeTest`. It does not decode the rest, or misreads them, such as group 4 variation 3, which the recording confirms.
  All 126 fixed sizes equal those in Suricata's table of DNP3 objects, compared once by a script.
- **Fuzzing.** `ObjectCodecTest` mutates the recorded fragments. `-Dfuzz.caseCount` and `-Dfuzz.seed` extend it.
- **Both drivers** pass `AbstractDriverConformanceTest`. tshark decodes each kind of request of the gateway in `Dnp3DriverTest`.
