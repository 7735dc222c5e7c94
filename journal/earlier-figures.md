# Figures of earlier builds

These stood in the manual until 5.0.0. [Performance](../docs/performance.md) has the method and today's figures, and [the restoration storm](restoration-storm.md#figures-of-200) those of 2.0.0.
Times are in ms, and bold figures missed a target of their time. Unless stated, they are of 3.1.0 (`c9d2e1a`), with seeds 9301 to 9303, on an AMD EPYC virtual machine with 32 cores:

    scripts/compare --against 1.0.0 --runs 1 bench --warm-up 20 --duration 20 --seed 9301

## Latency

The targets are a p99 of 10 (routine and blackout: 1.2 times an empty entry's), a maximum of 50, and 5 for one request on the state thread, warm-up included.
Crowded loads are restorations with `--permits 1000 --holds 5000 --duration 10`, on 3.0.0. Tenfold routine load has `--stations 4200` and
`--update-rate 1500000 --command-rate 600 --held-permits 10000 --ramp-up 15 --duration 15`.

| Load | p99 | Empty entry | Maximum | State thread | Blocked openings, % | 1.0.0: p99; maximum |
| --- | --- | --- | --- | --- | --- | --- |
| Routine | 6.2, 6.5, 6.6 | 5.6, 6.7, 6.0 | 12, 14, 13 | 4, 4, **11** | | 6.7, 6.9, 5.5; 11-14 |
| `--scenario blackout,degraded` | **7.9, 12.5, 8.7** | 5.8, 7.8, 6.8 | 38, **110**, 42 | **14-15** | | 8.2, 9.8, 7.8; 13-24 |
| `--scenario restoration` | 7.6, 7.0, 7.6 | 5.7, 6.9, 6.8 | 20, 12, 13 | **13-15** | 1-5 | 128, 116, 130; 200-242 |
| Tenfold routine | **23, 150, 21** | 25, 177, 22 | **158, 399**, 40 | **19-128** | | 12, 13, 14; 25-37 |
| Crowded, `--silent 50` | **13, 12** | 7, 11 | 39, **119** | **50, 21** | **18, 11** | 29-35% fail |
| Crowded, `--silent 90` | **64, 24** | 19, 12 | **144, 70** | **33, 23** | **52, 24** | 43-59% fail |

No request failed, two at tenfold were undecided, and no run had an election, accident or
verification mismatch. Silence should add at most 1 point of blocked openings;
holds and dispatched commands at silent stations [require more](local-proofs.md).

Three alternating runs with `--warm-up 15 --seed 9301` show what the fixes of 4.0.0 cost. No answer was late or undecided.
The host delayed the cores in the first round of 4.0.0.

| Load | 4.0.0 (`1e517f4`): p99; maximum | 3.1.0: p99; maximum |
| --- | --- | --- |
| Routine | 6.7, 7.2, 7.3; 12-13 | 5.8, 7.0, 6.5; 10-15 |
| Restoration | **18.6**, 8.4, 7.9; 14-33 | 9.4, 8.9, 7.9; 13-16 |

The same commit had no late answer in six blackouts with islands and many permits, on 16 cores, with seeds 4408 to 4410 and
4431 to 4433. The slowest answers took 60 to 228, and the longest requests on the state thread 16 to 73. None of 38,107 decisions was undecided.

    interlock bench --scenario blackout,islands --dispatch-delay 15000 --held-permits 800 --command-rate 30 \
        --mistakes 30 --warm-up 10 --duration 80 --seed 4408

## Capacity

With `--command-rate 16000 --ramp-up 25 --warm-up 30 --duration 10` and seeds 631 to 633, the leader makes **10,568**, **12,433** and **13,830** decisions
a second, against a target of 20,000. No dispatch failed. Version 1.0.0 makes 13,498, 14,027 and 13,758.

## Over IEC 104 and through the SCADA proxy

All 420 stations use IEC 104, with `3a2e18b` on 32 cores. Each run is `bench --https --warm-up 20 --duration 20`
with these options; the restoration has 15 and 25 s. No request failed, and all rows met their targets.

| Load | p99 | Maximum |
| --- | --- | --- |
| `--iec104-stations all` | 8.1, 8.5, 8.6 | 13, 16, 16 |
| `--scada-proxy` | 9.5, 9.5, 11.3 | 15, 16, 15 |
| `--scada-proxy --scenario restoration --kill-leader-after 10` | 18, 23, 19 | 160, 140, 122 |
| Delay added to monitoring data (`gateway.RelayBenchmark`, before 2.0.0) | 3.2, 3.1, 3.2 | 10, 15, 8 |

With all stations on [DNP3](../docs/dnp3.md), a restoration with a leader kill had a p99 of 76 to 99 and a maximum of **158 to 163** in three runs, and with IEC 104 70 to 86 and **158 to 174**.
Those runs made an opening at a silent station wait for 150 ms. That wait is now 30, which has not been measured.

The restoration blocks 21 to 26% of the emergency openings, mostly as `UNDELIVERABLE` at silent stations.

At 9.6 kbit/s (`up --iec104-behavior SLOW_LINK`), a station of 90 positions and 20 voltages reaches an age of 1.63 s, and
1.79, 1.91 and 1.79 s while it switches every 3 s. With TLS on the line, it is then briefly stale.

## Separate machines

Three replicas and the load generator each had a virtual machine with 8 cores. Two gateways and 420 stations share one host. Larger grids have eight gateway hosts and eight station hosts. Runs used `c9d2e1a`. None had a failure or accident.

    interlock bench --cluster cluster.json --warm-up 20 --duration 30 --seed 9311

| Load | p99 | Empty entry | Maximum |
| --- | --- | --- | --- |
| Routine | 19, 21, 22 | 18, 18, 22 | **73**, 39, 36 |
| Blackout | 39, 12, 16 | 35, 12, 13 | **90, 51**, 42 |
| Restoration | **19, 14, 17** | 18, 11, 17 | **54**, 45, 26 |
| The same on 2 cores (peak 830 MiB) | **39, 24, 28** | 51, 22, 27 | **82, 202, 92** |
| French grid (4,811 stations), routine | 17, 48, 14 | 17, 50, 13 | 30, **64**, 22 |
| French grid, restoration | **27, 17, 47** | 26, 15, 46 | 45, 41, **94** |

## Fault checks before the last changes of 5.0.0

The last check with only IEC 104 stations **failed** `ANSWER_TIME`, with 27 late answers of 6,401, and no other row. It ran once, with 200 field, gateway, leader and network faults, 30 mixed RTUs
and the whole cluster on three cores. It recorded about 200 of 6,156 breaker openings as trips although they were commanded, most of them in a quarantine or at an RTU that operates on the select.
A later one of 70 faults, also on three cores, **failed** `ANSWER_TIME`, `RECOVERY` once (5.4 s), and `OPENING_EXCEPTION` once; see [known issues](../docs/known-issues.md#blocked-openings-and-outages).

With the gateways first, `scripts/upgrade-check` passed its audits and restores, but **failed** on replies with status 429, on shared cores. With the replicas first, also on shared cores, all processes were upgraded without a verification mismatch, but 1.1% of the commands and dispatches **failed** with 429. That run was stopped after its first audit.
