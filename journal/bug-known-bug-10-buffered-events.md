# A gateway's crash or change lost the events that it had acknowledged (known bugs 10 and 3)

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
- An RTU waits up to 500 ms in a failover. Beyond k frames for each round trip to the leader, [freshness has priority](bug-proxy-70-replication-throttles-events.md).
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

## What remains

| Case | Why |
| --- | --- |
| The gateway fails after acknowledging events without a leader (known bug 10) | Monitoring must continue, which needs acknowledgements. A single gateway is then the only process that is sure to run. |
| A gateway starts without a leader, and its copy is its own or over 5 s old | Nothing shows whether the other gateway has relayed later events, which the old ones would revert. |
| The leader and all gateways fail together, or the leader changes while all gateways are down | The copies are in memory. The leader does not wait for the standby either, so a joint failure of the leader and the active gateway can lose one round trip of events. |
| The gateway dies after t2 has forced the acknowledgement of a change without a quorum, and a cache of over 10 s hides it (known bug 3) | Withholding it longer closes the connection. The successor cannot tell that cache from a correct reply, and no setting bounds its age. |
| The RTU does not repeat an unacknowledged event whose gateway dies (known bug 3) | No process has it. |

The first and the fourth have tests that are expected to fail. Replicas without a quorum could hold copies too, which would narrow both;
that was not built. Seed 1281 of known bug 3 belongs to an old build, and was not traced.
