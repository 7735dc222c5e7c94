# Field simulator and workload

## Who owns the true position

Stations can be separate processes, but voltages and accidents depend on the whole grid. The options were compared on
paper; only the last was built.

| Option | Assessment |
| --- | --- |
| Each station owns its positions and reports them to a physical model | Changes from two processes can reach the model out of causal order: "earth closed" overtakes the "disconnector opened" that permitted it, and counts as a false accident |
| Every process holds the whole model | The same ordering problem, and 420 copies of the model |
| One grid process owns all positions; stations hold an image | One total order, and a station process reads no model. The image can lag behind the truth |

The lag matters: after a pause, a station could read a probe before a waiting change, and echo a false proof of freshness.
So an echo waits for a round trip to the grid process that started after the probe arrived. Probes within 4 ms share one
round trip. `FieldTest.withholdsEchoWhileChangeFromGridIsDelayed` checks it. A lease would need no round trip, but would
be wrong by up to its length, and a fault checker would blame the service for that.

## Cost of an update

Noise never passes through the grid process. Each station encodes one frame every 100 ms and sends the same bytes on both
links; real changes are sent at once. CPU of one process with the grid and 420 stations, TLS on, from single samples of
4-6 s on a 32-core machine at load average 70:

| Load | Cores |
| --- | --- |
| 1.5 M updates/s of noise | 0.40 |
| 150,000 position changes/s, through the grid process, with 10% of the stations silent | 0.77 |

The cost at 4,200 stations, which have ten times the frames, was not measured in this comparison.

## Position changes that cause no accident

Breakers that stay open for a while and then reclose would load a disconnector whose command was correctly permitted, and
the accident count would no longer judge the service. So the scenario sends a trip and its reclose together. Both are
real changes for the gateway, the log and the section versions. The side effect: with 250 ms between permit and dispatch,
78 of 95 permits were voided, because a change and a change back count. Use `--dispatch-delay 0` to void fewer.

## Measuring

- The distance between answers is not an outage: at 60 Poisson arrivals a second, idle intervals over 100 ms occur about
  nine times a minute. The longest gap therefore counts only time in which a request was waiting.
- The first update rate divided the simulator's counter by the client's elapsed time. On the overloaded machine it showed
  1.595 M/s for a setting of 1.5 M/s. The counters now carry the clock of the grid process.
- A disconnector takes 3-6 s, so 60 commands/s already keep about 220 permits outstanding, and 40 operators who each wait
  for their device could not reach that rate. Operators therefore run several jobs. The grid cannot move 10,000 devices a
  second, so beyond one job for each station, commands are decided and logged but cancelled if permitted.

## One process for each station

`bench --https --stations-per-process 1 --duration 20`, once, on an otherwise idle 32-core machine. The 420 station processes
were fresh after 57 s. Each had 100-101 MiB resident, 41 GiB in all with shared pages counted for each, and together they used
7.8 cores. Requests had p50 4.3 ms and p99 10.3 ms, and there was no accident. One process for all stations needs 420 MiB and 0.5 cores.
