# Large models in the archive

**Problem.** At 4,200 stations the encoded model has 8 MB. It was one log entry, which the state threads encoded and decoded when a follower forwarded it, and behind which every
command waited. It was also most of each snapshot and history checkpoint. A proposal took 9 s, and 1.2% of the requests of
[one run](time-breakdown.md) with it failed. Three later runs (3569b03f) failed none, and their slowest answers during the proposal took 157, 949 and 306 ms.

| Option | Assessment |
| --- | --- |
| Files named by their hash, beside the log | Needs a transfer between replicas, a rule for when a majority has the file, its own checksums and deletion, and a new backup format. Not built |
| Fragments of one entry, interleaved with other entries | Leaves the snapshots as they are. Not built |
| **Chunks as log entries, which the archive keeps** | The archive is already hash-chained, synced before each compaction, copied to rebuilt replicas and part of each backup |

- The replica that receives an upload logs chunks of 128 KiB, each after the commit of the previous one. It skips those that its archive has, so a retry logs none.
- A chunk is named by its own hash, not by the model's hash and an index: two JVMs may compress one model differently.
- The proposal carries the list of hashes. The leader checks that its archive has each, even if the compiled model is cached. It does so after its earlier entries are applied,
  because a restore may still remove archive entries.
- A follower writes its archive backlog when it applies a proposal, so any thread can then load the model.
- The state holds its `EncodedModel` itself. The cache had kept whichever form it compiled first, which would have made snapshots differ between replicas.
- The leader moves an inline model, from `init` or from level 4, to the archive in the same way, and then logs `ModelArchived`. A model of one chunk stays inline.
- Abandoned chunks are never deleted. Each replica refuses a user who has left 128 MiB within an hour.

**Availability is unchanged.** A replica already loaded its snapshot only once its archive was complete, and `recover` already refused an incomplete one. If a replica ever starts
before that, it must fetch the model's chunks by their hashes first. A restart reads the chunks as soon as the archive is open, beside its verification. At 420 stations, on three busy cores and
without the AOT cache, it began to restore its tables after 3.0, 3.1, 3.4 and 3.5 s, alternating with 2.8, 3.0, 3.6 and 3.6 s for an inline model. The snapshot shrank from 822 to 211 kB.

## Measurements

`scripts/hard-traffic large consoles --scenario model_update,consoles` on an idle machine with 32 cores, with the [local reads](local-reads.md) of the same day: none of
133,000 requests in six runs failed. With the final [collector settings](jvm-options.md#large-models), the slowest answers during the proposal took 293, 88 and 191 ms, and around
the activation 710, 200 and 361. The proposal itself still takes 7.4 to 8.8 s: the client serializes and compresses 95 MB of JSON, and the replica parses, encodes, decodes and compiles it.
It compiles once instead of twice. Since those runs, the difference of the gateways' catalogs is computed at the proposal.

## Next

- Run an update of 12,600 stations on a cluster. None has run with the chunks.
- Answers of 70 to 250 ms [remain around an activation](thread-priorities.md#measurements). The entry itself takes 20 ms (`StallTimings`). The telemetry that gateways resend after a new catalog is the next suspect.
- A follower compiles the model when the proposal commits. An approval within the next seconds blocks its committed thread until then.
- An upload could be parsed and hashed as a stream, which would avoid the expanded copy and the first definition.
