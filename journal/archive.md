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

## History

Telemetry is a second store, because it is larger and expires: ten minutes of storm at the baseline left 25 MB of
archive and 114 MB of history on disk, write-ahead logs included. Retention counts log time, so that a wall clock set
years ahead cannot delete it.

## Incarnation

A counter in the backup would give the same incarnation, and so the same ids, when one backup is restored twice. The
wall time of the restore cannot repeat. If it is too low, stations refuse it and stay unknown, which is the safe failure.
