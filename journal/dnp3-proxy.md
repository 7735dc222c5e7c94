# The DNP3 proxy and the simulated DNP3 RTU

**Problem.** A DNP3 SCADA must switch through the service unchanged. The [IEC 104 proxy](scada-proxy.md) relays a stream, but a DNP3 outstation only answers,
deletes an event when one master confirms it, and ties a select to the next sequence number. The gateway must be that master, so the proxy has to be an outstation.

Admission, rate limits, the permit flow and the event buffer moved to `gateway.relay`, and serve both protocols. The outstation role in `service/dnp3` serves the
proxy and the simulator. Only the chosen designs were built. We did not have the standard's text.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who answers a read? | The RTU, between two polls. The proxy puts its buffered events before the first static value. | The gateway's image: it is a cache, lacks unlisted points, and would hide a silent RTU. |
| Which class has an event? | All three | One read for each class: three more round trips for each poll, and the order between classes is lost. |
| When is an operate answered? | With the RTU's own response | At the dispatch, as in IEC 104: DNP3 has no termination, so the SCADA would never see `LOCAL`. |
| An operate in doubt | No response | `DOWNSTREAM_FAIL`, which the first version sent: the switch may still move. |
| What is relayed? | Listed pairs of function and object, parsed to the last byte, without size prefixes | All but the control functions: a write of group 10 operates outputs too, and a size prefix can hide a header from one parser but not from another. |
| A read of an unknown object | Rejected | Relayed: the gateway cannot parse the response, and would close the RTU's connection. |
| Assigning classes | Rejected | Relayed: it can remove the events from which trips are recorded. |
| A relayed select | Polls wait for its operate while the readings stay fresh. | Repeating the select before the operate: a tap changer that operates on the select would step twice. |
| What does a new owner indicate? | A restart | Nothing: a master need not enable unsolicited responses again after a reconnection (opendnp3 issue 232), and would get none. |
| Several outstation addresses | One buffer, whose cursor stops at the oldest unconfirmed event | A replicated buffer for each: a change of the log's schema, which only avoids repetitions after a takeover. |

A SCADA's read of class 0 does not replace a poll, so a slow line carries both.

## Runs with opendnp3 3.1.2

Its master, built outside the repository and driven by a small script, ran once for each row. Through the proxy it dialed the standby first, in a cluster of `up --dnp3-stations all --scada-proxy`.

| Peer | Result |
| --- | --- |
| The proxy, first version | **It never reached the owner.** It dials its next address only after a failed attempt, and the standby accepted and closed. A gateway that cannot serve now stops listening. |
| The proxy | Start-up, time synchronization, reads and unsolicited events worked. It showed `SUCCESS` for a safe trip and close, `AUTOMATION_INHIBIT` for an unsafe close, `NO_SELECT` for a direct operate, and `NOT_SUPPORTED` for an unlisted output. A cold restart was rejected. |
| The proxy, with the owner killed | It had a new connection after 0.5 s, and got a trip from that time with its time tag. It repeated its start-up only because of the restart indication. |
| The simulator, also with confirmed responses, 1,300 more points and forced unsolicited responses | Start-up, reads of several fragments, both kinds of control and events worked. |
| The simulator with a confirmed link | **It discarded the frames as flooding,** because the simulator did not wait for acknowledgements. It now does, and the run passed, with relative times. |
| The simulator with unusual qualifiers | It rejected 0x27, as its issue 429 reports, and indexed static values. |

The simulator has the deviations of opendnp3's issues 108 (a select that needs a confirmation) and 429. That of issue 398 is missing: a device that sends
confirmed frames without a reset after a reconnection. The gateway answers those negatively, so such a device needs its link confirmations turned off.

## Checks

- `Dnp3ProxyEventTest` runs one script directly against the RTU and through the proxy, and compares every object and indication. Only the boundaries of fragments and the class bits differ.
- `Dnp3ProxyFuzzTest` sends mutated requests through the proxy to the simulated RTU, which also executes broadcasts. Every control that arrives must have a dispatch.
  CI sends 3,000, and one run of 40,000 with another seed passed. It fails if a request with one pass-through object is relayed whole. The random fault test fails if events are not recorded.

Three fault checks had a third or more of the stations on each dialed protocol, and most of those behind proxies. All ran on a shared, busy machine, and none passed as a whole.

| Run | Result |
| --- | --- |
| 30 stations, 12 faults, 12 cores | 36 violations of `LOGGED_TIMELY_EXECUTION`. Those examined were the harness's: its SCADA dated a command before its own queue, and took `NO_SELECT` from an RTU that operates on the select for a refusal. Such an RTU's openings are recorded as trips with a command in doubt, because DNP3 has no termination; `COMMAND_RECORDS` now exempts them, as it does for IEC 104. One such record at an IEC 104 station was not traced. `ANSWER_TIME` failed too. |
| 30 stations, 12 cores, with those changes | The 13th fault, a replica's replacement, timed out, and the run was killed. Its record has 6,566 timely executions without a violation. Six dispatches lack their execute, because they fall into the last 2.5 s, which the record lacks. `ANSWER_TIME` failed, and `RECOVERY` twice, with 5.1 and 5.5 s. |
| 9 stations, 10 faults of gateways, leaders and quorums, 2 cores | No safety promise failed, in 1,113 cases of `SCADA_COMMANDS` and 1,580 movements. `ANSWER_TIME` and `RECOVERY` failed. |

`bench --dnp3-stations 6 --iec104-stations 2 --scada-proxy` had no failed request in 20 s on two cores. The proxy's latency, and 420 proxied DNP3 stations, were not measured.
