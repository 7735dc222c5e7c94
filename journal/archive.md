# Archive, history and backup

## Problem

Log compaction must not drop a decision, and memory must stay flat although every idempotency key stays valid. Each
request therefore needs one lookup that almost always misses, and each decision writes eight keys: the entry, the
idempotency key, two ids and four indexes.

## Options

Only the chosen design was built. The others were rejected by reasoning, not by measurement.

| Option | Assessment |
| --- | --- |
| Own segment files and indexes | Four secondary indexes and crash recovery to write and test. |
| SQLite or H2 | Random keys dirty one B-tree page for each index, and a miss reads pages. |
| RocksDB (chosen) | Appends are sequential, and Bloom filters answer misses. It costs a native library. |

The archive is not synced before a reply. The replicated log is the durable copy until a snapshot, which waits for
`Archive.sync`. Filters and indexes are partitioned and share one 48 MB cache; by default RocksDB holds them outside the
cache, where they grow with the data.

Entries are keyed by network version. The Raft index was the first guess, but it restarts after a restore, and one Raft
entry carries several versions.

## A gap that RocksDB does not report

The first version trusted the last key as proof that everything before it was present. The fault harness truncated
`MANIFEST`: RocksDB opened without its older files, replayed the write-ahead log, and the replica became ready without
5,293 of 16,193 decisions. Each start now verifies all checksums and the hash chain, and replaces a damaged archive.

That made recovery slower with every decision. RocksDB reports all other damage to the read that meets it, and this gap always
ends where the write-ahead logs begin. So a start now waits only for a bounded part, and a thread verifies the rest. A scratch
program opened an archive in the page cache alternately:

| Verified at start | Archive | Seconds until it is open | With everything verified at start |
| --- | --- | --- | --- |
| File sizes and the newest 80 MiB of entries | 10 million entries, 4.9 GB | 0.74, 0.62, 0.76 | 26.0, 28.3, 27.4 |
| **The same and 512 MiB of files** | 4 million entries, 2.0 GB | 0.80, 0.80, 0.97; the rest took 25 in one run | 9.2, 9.8, 10.0 |

In the first design the replica was ready meanwhile. A review showed that a rolling restart would then stop the next replica
before this one had found its damage, and lose the quorum. It is now ready meanwhile only after an outage.
`RocksDB.verifyChecksum` cannot be paused and would block a shutdown, so the thread reads one file at a time.

## Compaction

At 13,000 entries/s, compaction took most of a core, and some runs stalled for 900 ms. We suspected a write stall. That guess
was wrong: at three times the rate, the slowest write of a store by itself took 46 ms. The stalls have the size of the
[heap resizing pauses](jvm-options.md) that were found at the same time. The CPU time was real, because four flushed 16 MiB buffers
were merged into a base level of 256 MiB.

A scratch program wrote 1.2 million recorded entries with their index rows at 13,000 a second. All variants ran at once.

| Setting | Compaction, CPU seconds | Written, GB | Absent key, us |
| --- | --- | --- | --- |
| Defaults | 40.3, 40.6, 41.6 | 3.9 | 16.4-16.8 |
| Universal compaction | 24.0, 26.1, 26.5 | 3.0-3.2 | 13.7-15.3 |
| Base level of 32 MiB | 22.6, 23.0, 23.7 | 2.6 | 14.4-15.0 |
| **The same, with one key space in each file** | 18.8 | 2.3 | 14.2 |

Blob files for the entries, in an unpaced run, needed more CPU time than the defaults and 2.5 times the disk space.

## History

Telemetry is a second store, because it is larger and expires: ten minutes of storm at the baseline left 25 MB of
archive and 114 MB of history on disk, write-ahead logs included. Retention counts log time, so that a wall clock set
years ahead cannot delete it.

## Incarnation

A counter in the backup would give the same incarnation, and so the same ids, when one backup is restored twice. The
wall time of the restore cannot repeat. If it is too low, stations refuse it and stay unknown, which is the safe failure.
