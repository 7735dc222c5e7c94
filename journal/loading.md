# Loading: the data

[`docs/power.md`](../docs/power.md) describes the result. This page has the attributes, and the path of active power from a station to the log.

## Attributes

| Question | Choice | Rejected |
| --- | --- | --- |
| Three windings and tapped lines | One list `ends` with the legs of the star equivalent | A hidden star node: it would be a section without a station's telemetry |
| A segment with several clamps | No values, because it is a chain and no star | |
| A transformer with a limit and a rated power | The limit, which is the operator's decision | The lower of both |
| An invalid or contradicting value in CGMES | A warning, and no value for that equipment | An error: an export that 4.0.0 imported would fail |
| An export in volts | No powers | Assuming watts: plain CIM has them, but real exports mix the units |

The CGMES reader's values agree with those that pass through PowSyBl's conversion and our IIDM reader, on Svedala and both versions of MiniGrid (`ConformityModelsTest`):
to 1e-6, or to 20% for the reactance of a transformer that the two start at different ends, since its rated ratio is not the nominal one.
The first comparison differed by a factor of 400: in Svedala, a transformer's first terminal is often its second winding. Both values were right, for different first nodes.

A review counts the changes of `activePowerMw`, because each export has another operating state. It still lists one by a factor of 2 or more, which may be a wrong unit.

## Power points

| Option | Verdict |
| --- | --- |
| A list of measurements in the model, or a flag | Rejected: a model with only the documented attributes would get no check under `up`, and the model would repeat what each point list says |
| **Every terminal of a rated model is a point, configured once its station reports it** | Chosen. A model without ratings has no point, no message and no timer. `up` waits for the first reports, because nothing is checked before them |
| The number of the end in a point's id | Rejected: an update that reverses a transformer would swap its sides silently. With the node in the id, it can only unconfigure the point |

## The path

The alternatives were rejected by reasoning, and not built.

| Option | Verdict |
| --- | --- |
| Power as events in a station's stream, under its watermark | Two gateways hold different values within the deadband, and the leader alternates between their ranges, so the error has no bound. A flood of power would also overflow the buffer, which voids permits |
| Differences from the gateway, with sequence numbers of their own | Needs a second protocol for gaps, resends and takeovers |
| **Each report is a whole station with its own time; the leader logs the difference from the state** | Chosen. A lost, late or repeated report cannot make a value look fresh, and a new leader needs nothing. It costs 0.7 MB/s from each gateway at 4,200 stations |
| Deadbands in the catalog | The catalog is encoded once for all gateways, and 4.0.0 rejects new fields. The leader instead sends a station's layout when its hash differs, so an update costs only the changed stations |

The leader follows one gateway for each station, until the other is 600 ms ahead. On the station link, power is part of the echo, so it needs no sequence number, and old gateways ignore it.

**A second reading found** that a cached reply counted as fresh while the event against it waited in the station's backlog. Such power is now as old as that backlog.

## Cost

A single-threaded harness ran the deadbands of two gateways, the codec, the leader's filter and the state, on `--storm-equipment --loading` grids after a storm.
Each station was sampled every 200 ms with noise. The range is that of three rounds of 10 s, on one core of a busy machine. The first at 420 stations was still being compiled.

| Stations; points | Traffic | Log, kB/s | From one gateway, kB/s | One gateway, CPU ms/s | Leader's decoding | Its state thread |
| --- | --- | --- | --- | --- | --- | --- |
| 420; 6,987 | Noise | 5 to 6 | 69 | 1.8 to 6.0 | 3.1 to 7.5 | 1.8 to 6.2 |
| | 50 random breakers set each second | 7 | 70 | 2.2 to 4.7 | 3.6 to 6.7 | 2.3 to 4.9 |
| | Every value always changes | 173 | 173 | 2.8 to 4.4 | 5.7 to 10.3 | 5.8 to 9.6 |
| 4,200; 71,230 | Noise | 44 | 706 | 16 to 20 | 17 to 21 | 11 to 17 |
| | 500 random breakers set each second | 54 to 56 | 726 | 17 to 18 | 17 to 20 | 14 to 15 |
| | Every value always changes | 1,745 | 1,768 | 20 to 22 | 32 to 34 | 31 to 35 |

Real clusters ran `bench --scenario restoration` without and with `--loading`, once each, on 12 cores of that machine:

| | 420 stations, with the rule | 4,200 stations, 300,000 updates/s, rule off |
| --- | --- | --- |
| A replica's history, MB | 9.6; 10.7 | 61; 68 |
| A gateway, cores | 0.35; 0.37 | 1.1; 1.2 |
| The leader's state thread | 0.12; 0.13 | 0.13; 0.15 |
| The grid process | 0.52; 0.55 | 0.15; 0.24 |

The large runs saturated those cores, and failed 385 and 101 requests, so they show only the order of magnitude. In the small one, the rule of 401631ba raised each replica's workers from 0.08 to 0.44 cores.

## The simulator

A full load flow by star-mesh elimination takes 2 ms at 420 stations and 17 ms at 4,200, so it needs no incremental updates, and shares no idea with the rule.

**A wrong guess** was that sources could share the load by capacity. On Svedala we saw 603% on a transformer, and blamed that dispatch. Sources now follow the export's schedule, but 589% remained:
the conformity export has a placeholder limit of 100 MVA on its transformers. `ImportedModelsTest` therefore runs without the rule. The ReliCapGrid version has real limits, and at most 127%.

Both versions have `normalOpen` false for every switch, while SSH opens over 430. `up` therefore starts with the transfer buses closed, which bypass `AT131_AL7-S`.
With the positions of SSH, opening it takes AL8 from 45 to 90% in the simulator's DC flow, well below the 121% that an AC load flow was reported to give.
