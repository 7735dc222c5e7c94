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
