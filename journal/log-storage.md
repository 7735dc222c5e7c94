# Log storage

**Problem.** Every answer waits for a sync, and recovery must tell a torn last write from corruption: the first is routine, while the
second means that acknowledged entries are gone.

**One frame for each sync.** With a checksum on each record, a torn batch can leave a valid record behind an invalid one, which looks
like corruption. A batch is therefore one frame, written only after the previous one is synced. A valid frame behind an invalid one
then proves corruption. Damage to the very last frame looks like a torn write; that is a rollback, which the suspect protocol covers.
Terms and votes are records in the same log, so an election needs one sync on each side.

**Preallocation.** Writing and syncing 1 KB, 2,000 times, on a shared virtual disk (`ReplicatedLogBenchmark`, p50 / p99 in ms):

| | Run 1 | Run 2 |
| --- | --- | --- |
| Growing file | 0.56 / 6.7 | 0.40 / 4.0 |
| File filled with zeros | 0.35 / 4.0 | 0.22 / 3.2 |

Segments are filled in the background, which gains about 0.2 ms for each commit and doubles the bytes written. Recycling old segments
would avoid that cost; it was not built, because a storm writes only a few MB/s. Background writes sync every 512 KiB, so that a sync of
the log never queues behind a whole snapshot.

**Corruption is not repaired in place.** The replica renames its files and rejoins as a new member, which reuses the path for an empty disk.

## File format

The log is in `log/` under the replica's data directory. A snapshot is taken every `snapshotIntervalEntries` entries or 64 MiB,
and earlier once the entries that a restart would replay exceed both 12 MiB and eight times the size of the snapshot.
One is also taken 1 s after a model is activated.
Segments are deleted only after the snapshot, and the archive up to it, are durable. A snapshot is limited to 1 GiB.

| File | Content |
| --- | --- |
| `segment-N` | A header frame, one frame for each synced batch, and zeros up to 8 MiB |
| `snapshot-INDEX` | One frame |
| `temporary-*` | A segment or snapshot in preparation |
| `lock` | Excludes a second process |

Numbers are big-endian. Byte strings, UTF-8 text and lists start with a 4-byte length. A **frame** is `ILKF`, the length of the
body (4 bytes), a CRC-32C (4) and the body. The checksum covers a salt (8), the frame's offset (8) and the body. The salt is 0 in
the first frame of a file, and otherwise the disk id plus the segment number.

| Structure | Fields, with sizes in bytes |
| --- | --- |
| Segment header | format version 1 (4), segment number (8), valid length of the previous segment (8), hard state |
| Batch | records, each a type (1) and its fields: 1 entry; 2 truncation from an index (8); 3 hard state |
| Hard state | member, incarnation (8), term (4), has voted (1), member voted for |
| Member | replica id, disk id (8) |
| Entry | index (8), term (4), type (1) and its fields: 1 bytes, is last fragment (1); 2 replica id, boot nonce (8); 3 replica id, address; 4 voters, learners |
| Snapshot | format version 1 (4), index (8), term (4), voters, learners, addresses, boot nonces, fragments of an incomplete entry, has state (1), application state |
