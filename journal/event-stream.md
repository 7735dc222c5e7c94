# Event stream and console freshness

**Problem.** Sixty consoles must see a change within 500 ms and resume on any replica. A slow reader must not delay a decision,
and a console must never show old colors as current.

## Options

Only the last one was built; the others were rejected on paper.

| Option | Assessment |
| --- | --- |
| A commit listener with a queue for each reader | Work on the state thread grows with the readers, and a full queue loses events |
| One ring buffer of recent events | Resuming beyond the ring needs the archive anyway, so there are two code paths |
| Rounds that read the archive at each reader's cursor (chosen) | One path for live and resumed readers, and no queue. Costs up to 200 ms of delay |

A round takes one linearizable copy of the state and colors it once. Readers at the same cursor share one archive read, and each
event is encoded once. A reader with a pending write is skipped. Because the read is linearizable, a heartbeat also proves a quorum.

A timeout since the last heartbeat would not notice a stream that is steadily 3 s late. So a heartbeat states how long after the
request its state was current, and the console adds that to its own send time, as a gateway does with a station's probes.

## Measurements

420 stations, 150,000 updates/s, 60 commands/s, plain HTTP, and everything on one 32-core machine at a load average of 80 to 100
from other work. These are single runs of 15 s, so the difference in p99 is not established.

| | No console | 60 streams, 30 previews/s and one Chromium |
| --- | --- | --- |
| Request p50, p99, max | 5.2, 13.5, 22 ms | 5.1, 17.4, 24 ms |
| Field change to event, p50 and max of 87 | | 139, 263 ms |
| Field change to a frame in Chromium, p50 and max of 20 | | 198, 319 ms |
| Opening a station in Chromium, p50 and max of 30 | | 87, 196 ms |

A second series of 30 openings, without the storm, had a p50 of 97 ms and a maximum of 393 ms. With two or all three replicas
paused, the console turned gray after 1.53 and 1.50 s, and recovered under 0.3 s after they resumed.

To repeat the first two rows, run `io.interlock.benchmarks.api.ConsoleBenchmark D/cluster.json 60 90` beside
`interlock bench --cluster D/cluster.json`.
