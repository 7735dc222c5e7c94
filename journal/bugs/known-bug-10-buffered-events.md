# A gateway's crash or change lost the events that it had acknowledged (known bugs 10 and 3)

**Since 5.0.0,** [the owner path](../scada-proxy.md#the-proxy-on-the-owner-path) replaces the event log below, and known bug 10 is fixed (`EventSurvivalTest`). Known bug 3 remains for a cache that is older than its profile says:
`believesAFrozenCacheAfterAnEventThatOnlyADeadGatewayHas`, in which the gateways are also cut off from each other, is expected to fail. See [the announcements](../field-path.md#uncommitted-contradictions). The rest describes the path of 4.0.0, with its classes and tests.

Found by the model-run review of the project's records. The proxy acknowledged each event to the RTU, and kept it only in its own memory.

## Fix

The buffer is replicated as an `EventLog` to the leader's memory, and from there to the other gateway. The RTU gets the acknowledgement once
the leader has confirmed the event, or the SCADA has acknowledged it. A connection that starts claims the log, which closes it for the
previous writer, and continues it as a new generation. A gateway sends its logs again to each new leader.

| Rejected | Why |
| --- | --- |
| Acknowledge only what the SCADA has acknowledged | An absent SCADA would close the RTU's window, and stop the polls. |
| The replicated log | It would take the unreduced telemetry, up to 150,000 updates a second, and keep it in the archive. |
| A file on the gateway | It does not reach the other gateway. |
| Wait for the leader without a limit | Monitoring must continue without a quorum, and the station would be stale in each slow failover. |

The first version lost the events if the successor died between its claim and its first update, because the previous gateway had
discarded them at the handover. The leader now hands out a closed log again.

A gateway that is cut off from the replicas can relay newer events than its log has. The successor then repeats an old one, so polls correct
an inherited status value after 10 s.

## Cost

- Four message types at format level 4. Below it, or with a gateway of 3.1.0, a change of gateway still loses the events.
- An RTU waits up to 500 ms in a failover. Beyond k frames for each round trip to the leader, [freshness has priority](proxy-70-replication-throttles-events.md).
- In one run each of `bench --scada-proxy` on 4 cores, with 140 stations and 50,000 updates a second, the leader used 0.86 cores instead of
  0.76 (a99712af), and the gateways 0.85 instead of 0.66. The p50 was 11.3 ms instead of 11.5, and the p99 35 ms instead of 28. The builds
  differ in other fixes too. It was not measured at 420 stations, or with an absent SCADA.
- The leader and the standby hold up to 10,000 ASDUs for each proxy whose SCADA is absent.
- The SCADA can get an event twice: one that it has not acknowledged, as from the RTU, or has acknowledged in the last 100 ms.

## Tests

In `EventSurvivalTest`, the 13 cases that are not expected to fail did so without the fix, and `successorThatFailsDuringItsTakeoverLosesNothing`
failed with its first version. On a real cluster, an RTU sent 1,500 events at about 1,000 a second, and then the active gateway was killed,
paused, killed with the leader, or killed with the standby. With and without a connected SCADA, none of 11,951 acknowledged events was lost
in these eight trials, and at most 15 were repeated in one. A second run, on the final build, lost none of 11,945 and repeated at most 18.
Without the fix, a kill lost all 1,496 for an absent SCADA.

## Without a leader, and in a backlog

The first fix acknowledged every event after 500 ms without a confirmation, and [at once in a backlog](proxy-70-replication-throttles-events.md). The specification
allows only t2 to force an acknowledgement, so both were bugs.

- Without a leader, or while the RTU waits for a slow one, the writer copies its log directly to the other gateway (`PeerEventLogs`), whose receipt counts as a confirmation.
  That gateway passes it on to the leader, and refuses it once it has claimed the log.
- Without either confirmation, an event is acknowledged once it has been written to a connected SCADA, or at t2. Waiting for that SCADA's acknowledgement
  would stop monitoring: it waits for w frames, while replies to polls fill the RTU's window.
- Gateways without a leader announce their unconfirmed events every 200 ms (`AnnouncedEvents`). The receiver adopts them, and reports them to the next leader.
  An event that t2 forced thus still contradicts the cache after its gateway's death (known bug 3).
- Nothing dates an announced event. If the log has another value of its object, no reply confirms either, and the point is unknown until its next event or the
  clearing of the alarm. Keeping the logged one believed the cache (`loggedEventDoesNotConfirmACacheAfterALaterOneThatT2HasForced`).

A version that sent these messages through any replica passed its tests, and was replaced: it needed a running replica.

**Cost.** Three message types between gateways, and a connection between all gateways that have IEC 104 stations. With an absent SCADA, a station whose
events exceed k frames for each round trip to both the leader and the standby is stale. A gateway that reaches no other process takes only k frames for each t2, so
the RTU's own buffer can overflow. Events also wait while a new leader gets the logs. With 420 stations, 50,000 updates a second and a SCADA that had been absent
for 80 s, a leader kill made up to 5 stations stale for about 1.5 s, and none before the fix (one run each, 4 cores).

**Tests.** These failed before: `EventSurvivalTest.eventsSurviveTheirGatewayWithoutAQuorum`, `restartedStandbyGetsALargeLogWithoutAQuorum`,
`onlyT2OrTheMasterReleasesEventsWithoutAnotherProcess` and `doesNotBelieveACacheAfterAnEventThatT2HasForced`, and
`EventThroughputTest.backlogWithoutAMasterLosesNoAcknowledgedEvent`.

**Rerun.** On a real cluster, all replicas were killed, an RTU sent 500 events for an absent SCADA, and the active gateway was killed. The SCADA got all 500 once, and none before the fix.

## Seed 1281

It fails on 574efe3d's parent, and was traced there. A paused gateway resumed with its connection still started, and kept its own event CLOSED against the later
INTERMEDIATE of its successor. The leader ignored its outdated report without an answer. After the successor was killed, that gateway took over, and the cache agreed with its event.
574efe3d made the leader answer an outdated report with the current list, which no test covered.
`OutdatedEventTest.resumedGatewayReplacesItsEventBeforeItTakesOverAgain` reads CLOSED without that answer.

## What remains

| Case | Why |
| --- | --- |
| The gateway reaches neither a leader nor the other gateway for t2, and then dies. A cache of over 10 s then hides a change (known bug 3). | The specification lets t2 force the acknowledgement. No running process has the event, so the successor gets the same frames as from a correct RTU. |
| A gateway starts while it reaches neither a leader nor the other gateway, and its copy is its own or over 5 s old | Nothing shows whether the other gateway has relayed later events, which the old ones would revert. |
| The leader and all gateways fail together, or the leader changes while all gateways are down | The copies are in memory. One confirmation suffices, so a joint failure of the writer and the confirming process can lose one round trip of events. |
| The RTU does not repeat an unacknowledged event whose gateway dies (known bug 3) | No process has it. |

The first has a test that is expected to fail.
