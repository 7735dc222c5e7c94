# IEC 60870-5-104

**Problem.** The protocol has no event numbers, no request ids, no monotonic clock and no duplicate detection. In common
implementations, replies overtake queued events, and a full queue drops events silently.

## Own codec

j60870 is GPL-licensed and uses three threads a connection; a trial before this work measured 4.1 cores for 420 stations
at 150,000 points/s. Our subset runs on the gateway's event loops, and so also in deterministic simulation. j60870 and
tshark check it in `Iec104InteroperabilityTest`, without TLS.

## Which value is newer

| Option | Verdict |
| --- | --- |
| The last to arrive | wrong: an old event can follow a newer reply |
| Compare time tags | replies have none, and nothing bounds the station's clock |
| Interrogations only | misses a change and a change back, and holds a contradicted value for 500 ms |
| Interrogations establish values; an event can only make a point unknown | chosen |

A contradiction triggers an interrogation at once, at most one every 50 ms. In `Iec104DriverTest` a change is known again
within 170 ms, instead of up to a whole interval. When one of two contradicting values is "in travel", that is reported,
because one rule is stricter for it than for an unknown position.

## Two gateways, two streams

The two connections of a station cannot be deduplicated by sequence number.

| Option | Verdict |
| --- | --- |
| Merge the streams point by point | needs a second kind of station in the replicated state |
| Adopt whichever epoch is fresher | alternates between the gateways, and each change voids the station's permits |
| A cold standby (STOPDT) | halves the load, but needs an election, and a first interrogation within what remains of the 2 s |
| A hot standby, with a sticky choice on the leader (`StreamSelector`) | chosen |

Each connection is an epoch, with the gateway's clock as the station clock. A dispatch already names an epoch, so exactly
one connection can execute it, and that connection drops duplicates. The design had expected the leader never to resend to
these stations; with this it needs no special case. A command that is under way when its gateway fails ends in doubt.

## Storm

`interlock bench --iec104-stations all --duration 25`: 420 stations, 150,288 updates/s, 61.6 commands/s, TLS. One run, on
32 cores at a load average of 45 to 67.

| Measure | Result |
| --- | --- |
| Cores of each gateway process | 0.57, 0.58 |
| Request p50, p99, max | 8.5, 57, 104 ms |
| Empty log entry p50, p99 | 7.5, 55 ms |
| Answers over 250 ms | 0 of 2,860; in the 10 s of warm-up, 475 of 1,031 |
| Voided permits; accidents | 13 of 1,317; 0 |

The CPU target is met. This run does not meet the p99 target of 10 ms, and cannot judge it: an empty entry was as slow.

## Ten times the size

`bench --iec104-stations all --stations 4200 --command-rate 20`, with the whole cluster on six cores. One run each. The runs with
`--gateways 1` also had `--stations-per-process 4200 --warm-up 25 --duration 10`. None had an accident or a mismatch.

| Gateways | Updates/s | Cores of the gateway | Request p50, p99 (ms) | Failed requests |
| --- | --- | --- | --- | --- |
| 1 | 150,000 | 1.64 | 6.2, 25 | none |
| 1 | 1.5 M | 1.86 | 7.0, 31 | none; in the warm-up 7, and 30% took over 250 ms |
| 2 | 150,000 | all six cores saturated | 9,400, 10,500 | 45% |

Ten times the events cost 13% more, so the cost follows connections and interrogations. In the saturated run the kernel had 37%
of a gateway's samples, Netty and TLS 37%, and the driver with its codec 18%. The largest part is thus the
[transport](gateway-transport.md), which both protocols share. Primitive arrays for the address lookup gave 0.82 cores against
0.86 in one run. Two identical gateways differ as much, so that was dropped.
