# The latency tail at tenfold load

**Problem.** An hour at tenfold load on [separate machines](separate-machines.md) had p99 33 ms against a target of 25, while short
runs on one machine had 8 ms.

All figures are from one run of 240 s on 9761c4e, with the hosts of the [tenfold load](../docs/scale.md#large-grids).
async-profiler ran in each replica, and its cost was not measured. Each answer's time was matched with the collector logs and
with UDP round trips between the hosts.

## Steady load

The first 182 s had p50 12 ms, p99 42 ms, a slowest answer of 146 ms and no failure. Empty entries had the same p50 and p99, so a
request's own check does not make it slow.

| Candidate | Finding |
| --- | --- |
| The leader's collector | 157 pauses, median 8 ms, longest 41 ms. They overlap 11% of the answers over 25 ms, against 3% by chance |
| The network | Round trips over 8 ms from the client to the leader overlap 15%, against 9% by chance |
| Waves of held permits | In windows of 5 s, p99 was 21-61 ms at about 2,000 requests/s, and 23-39 ms (once 86) at about 1,050 |
| Hypervisor steal | 0.48 cores on the leader, which used 1.6 cores in user mode and 1.6 in the kernel |
| The leader's state thread | 64% busy on average, and waiting for a core for another 6% |
| Disk reads | None, but the archive was still small |
| Snapshots, flushes, compactions, log syncs | Not matched with answers. RocksDB's background threads used 0.05 cores |

No single kind of pause explains the tail, and the state thread's profile in slow intervals is nearly that of the whole run.
Queueing behind that thread is the probable cause.

| Work on the state thread | Share of samples |
| --- | --- |
| Deciding requests | 19% |
| Decoding, filtering and speculatively applying telemetry | 20% |
| Applying commits | 14% |
| Looking up the `requestId` in the archive | 6% |
| Writing to gateways | 6% |
| Waking other threads | 5% |
| No Java stack | 15% |

The leader commits 1,100 payloads a second, of 2.6 entries each, in 5 ms on average. These options may lower the fixed costs; none is measured:

- Send a command only to the gateways of its station. It now goes to all eight.
- Acknowledge several gateway batches at once. `BatchCommitted` is already cumulative.
- Read and decode gateway frames on another thread.
- Omit an empty `Append` that only carries the commit index while entries are in flight.
- Answer the poll of an ended permit from `RecordOverlay`. It now writes the archive's backlog first, which takes 0.12 cores.

## A model update under that load

The last minute included the proposal and activation of the same model with one name changed. There was no election, but
**246 answers took over 250 ms or failed**: 47 got 429, and the slowest took 523 ms.

- The proposal took 24 s. Collector pauses reached 71 ms on the leader and 103 ms on a follower, against a leader timeout of 100 ms.
- The slowest answers came at the activation, where the leader's longest pause was 22 ms. Two decisions took 72 and 61 ms. Of 125 samples
  of the state thread, 23% were in `activateModel`, mostly migrating the 11,000 permits, and 26% in checks.
- With both models cached, the live heap was 550 MB.
