# Alarms, movements and shadow observations

**Problem.** Lost loads need a coloring of the grid, and an observation needs a full check. Neither fits into applying a
reading 150,000 times a second, and an archive that never expires cannot take every movement.

| Work | Where | Why |
| --- | --- | --- |
| Movements, trips, last known values, wrong device | Applying the entry | O(1), and equal on all replicas. Copy-on-write pages keep a copy of the state at about 0.1 ms. |
| Lost loads, live holds and earths, contradicting voltages | A scan of a copy on the leader | About 17 ms at 420 stations, 170 to 220 ms at 4,200. Its last findings are replicated, or a loss during a failover would be missed. |
| Observations | A private state that follows the log on every replica | It has the exact earlier version without a copy for each movement, and a new leader already has the results. |

The alternatives in the last column were reasoned about, not built.

## Cost

`MovementFloodBenchmark 420 MODE`, third round, in ns for each movement, on a shared machine:

| Variant | Runs |
| --- | --- |
| No tracking (`LEVEL_1`) | 640, 539, 1,049 |
| `SHADOW`, with sorted maps by station id | 1,516 |
| `SHADOW`, with hash maps | 982, 964, 1,193 |
| `ENFORCING`, with hash maps | 1,090, 809, 1,091 |

The archive gets 500 events a second after the burst. Once every switch has moved, a snapshot has 4.6 MB instead of 0.9 MB
(46 MB at 4,200 stations).

`bench --scenario POSITION_CHANGES --warm-up 8 --duration 15` on `up --iec104-stations 40`, alternately on 32 idle cores, still
with sorted maps: request p99 was 22.0, 14.8 and 11.8 ms, and 23.8, 15.0 and 12.8 ms with `--shadow`. Of about 480,000 movements
in shadow mode, 15,000 were observed.

## Wrong guesses

- We took polled positions for a complete history. In 5 of 100 seeds of `PilotSimulationTest`, operations had no observation:
  a breaker that moves and returns between two polls was only ever "unconfirmed". That is exactly an auto-reclose, or a close
  onto a fault. The gateway now reports the `passedPosition`, and all 100 seeds have one observation for each operation.
- The test first demanded a refusal of the operation that the simulator blames. The simulator blames a traveling disconnector
  when a later close loads it, and it is that close which is refused. The test now accepts either.
