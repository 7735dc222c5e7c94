# Limits on readers

**Problem.** One account could hurt everyone else. Each replaying event stream held up to 4,000 encoded entries while its client was slow,
so the heap grew and the leader lost an election. Schedules and previews shared three workers in arrival order. By reading we found more:
4,096 list queries could run back to back on the state thread, unread responses had no limit, an export blocked a query worker while its
client was slow, and diagrams shared their workers with the verification of JWTs.

## Design

- **One rule for every shared capacity** (`SharedQuota`): a client gets more only while it holds less than is free. A fixed share for
  each user was rejected, because it is too small for 60 consoles on one account or too large for 60 accounts.
- **Workers by kind of query** (`QueryClass`), round-robin by user. Priorities in one pool were rejected, because a running plan cannot be
  preempted. Lists run on a copy of the state too.
- **Event batches of 128 KiB.** One such batch in each round would not keep up with a tenfold load, so a stream that is behind gets its
  next batch as soon as it has read the last. Replays get half of the hub's time, round-robin by user.

## Measurements

Five replicas of 4 cores at three sites, 20 ms apart, under the storm. Both versions ran at the same time on their own machines. One account
opened streams with `after=0` on the leader, and read each at 100 kB/s for 25 s. The parts of the event change were not measured separately.

| | 1.0.0, two runs | Now, one run |
| --- | --- | --- |
| 150 streams: slowest command in ms; elections; heap in MB | 169, 282; 1, 1; 1,136, 1,092 | 100; 0; 476 |
| 256 streams: the same | 192, 220; 1, 1; 1,673, 1,642 | 91; 0; 476 |
| 256 streams: another user's stream | 429 | first heartbeat after 0.22 s |
| 256 streams: MB delivered | 490, 476 | 202 |

The last row is the price. For previews, half of the stations were silent, there were no commands, and one user kept three schedules of 2,000
openings running. Another user's 50 previews had a median of 66 ms and a maximum of 561 ms before, and 39 and 75 ms after, in one run each.
An earlier report had a median of 1.3 s; we did not find schedules as slow as its own.

## History

At 150,000 position changes a second, the history was reported to grow by 8.5 GB an hour. It now keeps a checkpoint after each sixteenth of its
size limit, and deletes up to the next checkpoint while it exceeds seven eighths. A range deletion in RocksDB frees nothing before a
compaction, so whole files are deleted too. `ReplicaStoresTest` writes eight times the limit and checks the size of the directory.
