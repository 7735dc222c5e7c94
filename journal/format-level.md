# Format level

**Problem.** The decoders of release 1.0.0 reject unknown fields, types and enum values. A replica halts on such an entry, and
a connection closes on such a gateway message. Archive entries must also keep their exact bytes, or the hash chains diverge.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who keeps new data from old readers? | A check at each writer: a forgotten one halts old replicas, and no test of a single version shows it. A second Jackson mapper: the leader's state would hold fields that its followers never receive. | `@SinceLevel` marks, and one converter that runs before the leader applies an entry. `FormatSchemaTest` compares all unmarked elements with the released schema. |
| How does a peer state its level? | A new message or field, which old gateways and replicas reject. | Two bytes after the Smile document, which their decoder never reads. |
| Do gateways hold the level back? | Yes: they are not members, so an absent one is unknown. | Each connection has its own level. |
| Proposals stored at level 1 | Comparing values at approval: 1.0.0 did not store what the proposer saw. | They end at the upgrade. Until then a leader approves only those whose whole life it has applied. |

## What the released binaries showed

`scripts/upgrade-check`: 420 stations, 150,000 position changes and 60 commands a second, on 32 cores shared with other work.

- We assumed that old clients keep working. The 1.0.0 Java client failed on the first `BYPASS_REMOVAL`. Clients are therefore
  upgraded first, and omit new request fields at their default.
- An old follower logs a verification mismatch when the new evaluator gives other reasons. The logged outcome stands.
- Gateways first: 17,324 requests, none failed, slowest 174 ms. Replicas first: 20 of 17,233 failed with status 429, and p99
  was 911 ms; the check did not keep those logs, and now fails on any failed request. A second run failed 3 of 13,800 in the
  same way (p99 192 ms). **This is open.** We suspect that a just restarted leader cannot keep up with the flood.
