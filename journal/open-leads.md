# Leads that were not shown

Each came from reading, or was seen once.

- A retry whose token is revoked while it is in flight can still get its first reply. It has no second effect.
- `plan clear` once interrupted a load without naming it. That was before the fix of orders-47, and was not reduced.
- The 409 for too many models in validation binds no key. A delayed copy only creates a proposal.
- One recorded run had an unrecorded trip and an invented close just after a restart. Its record was not kept, and two further runs showed neither.
  Nor did 600 simulated trips around restarts of gateways, replicas and the RTU. [An overflow](bugs/overflow-repeats-trip.md) can invent a close.
- An uplink reset shortly after a station's outage lost one buffered event, twice. No loss occurred in 536 simulated resets.
  [A reset of the RTU after a takeover](bugs/handover-reset-discards-events.md) did lose events, and is fixed.
- Gateways that restart in turn without a quorum never learn each other's address.
- A repeated claim of an event log can replace a longer copy. In 62 simulated takeovers, a reset of the uplink during the claim changed no result.
- An RTU whose k exceeds the gateway's, or that answers a group interrogation with qualifier 20, may make an old reply count.
- `LINK_DEGRADED` may always be active at an RTU that keeps only its newest connection.
- A reload at the console's sign-in form loses the kept notices. After a key rotation, a JWT without `kid` may get 401 for 5 minutes.
- While an inherited event log is incomplete, replies still reach the SCADA, so older events could follow them.
- A standby without a leader does not dial a single-socket RTU while its peer is active, so the SCADA's STARTDT may not activate it.
- `point-list generate` renames its result to `--output`, so it may replace a FIFO or symbolic link, as [downloads did](bugs/download-replaces-special-file.md).
