# core-152: Openings are refused while an RTU's event queue keeps overflowing

**Removed** by [the owner path](../field-path.md). `OpeningDeliveryTest.opensWhileTheEventQueueKeepsOverflowing` now passes. The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the core.
- **Symptom:** With 400 updates a second and a delay of 0.3 s from the RTU, 15 of 15 openings were refused as `UNDELIVERABLE` on a real cluster.
  Both connections stayed started, and the RTU answered 123 polls meanwhile. With 10 updates a second, none was refused.
  The refusal is truthful: nothing is sent, and the station is `UNREACHABLE`.
- **Cause:** Each overflow signal runs `DataTransfer.discardReadings`, which ends the stream and discards the outstanding poll. If a signal arrives
  during every poll, no stream gets its first watermark. The gateway then reports no link, so the station has no `activeGateway`, and
  `ActiveStreams.deliverCommand` has no stream for a command.
- **Test:** `OpeningDeliveryTest.opensWhileTheEventQueueKeepsOverflowing` is expected to fail, with and without `singleActiveConnection`.
  Its control, whose overflow point stays off, passes.

## Rejected fixes

None was implemented. Each objection comes from reading the code.

| Fix | Objection |
|---|---|
| Keep the outstanding poll | Its reply may precede the lost events, so an outdated reading would count as fresh ([field-5](field-5-overflow-stays-fresh.md)). |
| Let a discarded poll give a watermark, with all points unknown | The next signal ends that stream too. If it did not, the leader would follow a fresh stream without readings, although the other gateway may have them. |
| Keep the old stream, with all points unknown, until its successor has a watermark | The end of the stream is what makes the leader change at once to a gateway that lost no event. This would change every single overflow, and would not help a connection that overflows from its start. |

A complete fix lets a gateway report a started connection, with its epoch and clock, apart from any stream, and lets the leader dispatch an opening
on that. It changes the gateway protocol and the replicated state.
