# Late answers in the fault check

**Problem.** `scripts/fault-check --restoration` still failed `ANSWER_TIME` after the work on [restarts](restart-under-load.md),
and neither its late SCADA selects nor its elections without a fault had a known cause.

**Method.** We joined each late answer with the logs, the safepoint log, a timestamped CPU profile, and each thread's time on a core and in
the run queue (`/proc/PID/task/*/schedstat`, every 100 ms). The last, with the host's steal time, separates starvation from faults of the service.
Diagnoses used three replicas and 40,000 updates/s on 12 cores of a shared machine. Five replicas starve there: 3,368 of 12,730 answers were late.

## Causes

| Symptom | Cause and evidence | Change | Gain alone |
| --- | --- | --- | --- |
| Elections without a fault, up to four in 3 s | After the second model update, 175-250 MB were live in a heap of 387 MB. In the collector's log, the four young pauses over 60 ms (65-105) were those that grew the heap by 16 MB or more, and `AlwaysPreTouch` touches the pages within the pause | A heap of 513 MB, a young generation of 96 MB, and marking from 50% | No growth and no such election in 125 s, against three elections in 55 s. One follower still paused for 93 ms. It costs 128 MB, and their touching at the start |
| SCADA commands refused after exactly 2.1 s | The leader shed them and sent no result | It submits them again every 50 ms | Shown by a simulated test |
| SCADA commands of 0.3-0.9 s just after a connect, with an idle leader | The confirmation queued behind the event buffer of up to 10,000 objects, at eight frames for each round trip. We inferred that from the code and the times | Confirmations pass queued events; terminations do not | In a test, 12 frames precede it instead of 100 |
| Late answers when all stations return | Requests got one pass of 1 ms for each large batch of each gateway. Offloaded requests of 0 steps waited 150 ms for workers that applied the same batches | A pass may last half as long as the telemetry before it. The state thread attempts an offloaded request that no worker has started in 20 ms | Not separated from the cheaper telemetry and conflicts |
| A slow restart | 46% of the C1 thread was `CompilationPolicy::select_task`, which scans the whole queue for each method. Cached method profiles fill that queue | The AOT cache has no profiles | That share fell to 2%. See the first table below |
| The same | A gateway applied two regular expressions to each cell of its point list, and started picocli | Neither | Its main thread: 0.7 s for the list before, 0.5 and 0.7 s after, and 0.2 s less for picocli |
| The same | A gateway's handshake with the leader waited up to 1.7 s behind those of 420 stations, in cold ECDSA code | Its own threads | In the next profiled restart, both gateways had connected before the term began |
| The same | Each dispatch of an expired permit decoded the archive entry that had ended all permits: 18% of the state thread | The last large entry stays decoded | Not timed |
| The same | The evaluator's warm-up began while the leader worked off the retries | A leader under load skips it | Not timed. Without any warm-up, 293, 37, 60 and 3 answers were late, against 443, 134, 278 and 79 |
| A leader paused just after an outage: 312 ms | Followers that warm up waited 150 ms | 80 ms | Not timed |

## On 32 cores

Five replicas and 150,000 updates/s, alternately. First the cache without profiles and the point list alone, with
`--kinds KILL_CLUSTER,KILL_LEADER,PAUSE_FIELD,DELAY_TELEMETRY --seed 41`:

| Seconds from the open HTTP ports | 9087580a | With both |
| --- | --- | --- |
| To the first term | 2.7, 1.9, 1.8 | 1.4, 1.6, 1.3 |
| To the last late answer | 4.1, 3.0, 3.3 | 3.1, 2.9, 2.5 |

Then all changes up to e335929f, the evaluator's included, with `--kinds KILL_CLUSTER,KILL_MINORITY,PAUSE_FIELD,HOLD_DISPATCHES,PAUSE_LEADER,PAUSE_GATEWAYS --seed 42`.
That precedes the order of confirmations and the last two rows above.

| | 9087580a | e335929f |
| --- | --- | --- |
| Seconds for which the cores waited for the host | 2,033; **19**; 248 | 161; **1**; 420 |
| Late answers | 3,984; **12**; 28 | 296; **1**; 21 |
| Slowest answer through the three faults that silence all stations, ms | failed; **234**; 223 | 248; **67**; 239 |
| Open ports to the first term, s | 4.1; **2.1**; 2.2 | 1.6; **0.9**; 1.1 |

All but three late answers of e335929f fell into intervals in which the host took 9 to 17 cores. Those three were SCADA commands in the first second.

## All 36 faults on 12 shared cores

`--restoration --skip-expiry --replicas 3 --update-rate 40000 --faults 36 --seed 7`, one run each. No safety row failed, and **both runs failed both timed rows**.

| | c5e22c51, under a profiler | All changes above |
| --- | --- | --- |
| Late answers | 596 of 23,614 | 89 of 20,124 |
| `RECOVERY` after the kill of the cluster, s | 7.1 | 5.3 |

Of the 89, 51 followed that kill, 17 the loss or return of all stations, 6 the kill of a majority, and 15 fell into the first second.
Each time at most one or two cores were idle, and the state thread waited for a core about as long as it ran, or longer.

## Wrong guesses and failures

- **Young collections that copy a model** were our first explanation of the elections. They take 20 to 45 ms.
- **libfaketime**, which every process loads for `STEP_CLOCKS`, takes 0.2% of the CPU time.
- **Cold codecs in the gateway** do not explain its first selects: its uplink used 0.1 s of CPU time in that second.
- **C2 without uncommon traps** (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) should have spared a new leader its deoptimizations. Its slowest answers
  through a pause were 76, 79, 83, 506 and 126 ms, against 79, 96, 140, 225 and 72. Deoptimization and call resolution are only 8% of a takeover.
- **No offloading in a restarted leader**, whose state thread spends most of its time on attempts with hints anyway. A first series had 154, 102, 53 and 16 late
  answers against 443, 134, 278 and 79. A second had 21, 0, 58, 38, 82 and 138 against 1, 11, 66, 184, 165 and 60, so it is not in the product.

## What remains

**A takeover** costs the state thread about 70 ms of CPU time in its first 150 ms, with a flat profile: half for requests, a fifth for the gateways'
reports and a tenth for starting the term. We did not measure three sites again. A hard request can still search for 150 ms after a failover; no run showed that as a cause.

**Recovery in 3 s from the launch** is missed. A replica needs about 1.7 s of CPU time in cold code for its snapshot, model and TLS, and 0.4 s or more for the replay.
A gateway needs 1.3 s to start, and then 1.5 to 2 s for the JDK's certificate checks of 420 stations, before C2 has compiled them. Native ECDSA and a snapshot
that holds the compiled model would be the next steps. Replaying before the election would gain little: the first leader was usually still loading its snapshot.

**A kill soon after a model update** is the slowest restart. The first term began 0.9 to 1.7 s after the ports had opened in ten restarts on 12 cores,
but after 2.5 and 4.3 s in the two that followed a proposal within 3 s. A profile of such a start shows a second model being compiled.

## Leader failures on replicas with four cores

The fault check's restoration ran on separate virtual machines, as in [its failed run](fault-harness.md#c7aa5ee6-on-separate-machines), with a fault every 20 or 25 s.
So most successors had run for under a minute. Faults were signals; *dark* is a pause followed by a kill. Cells give the slowest answer of any client, SCADA included, in ms.

| Build | Dark | Kill | Pause | Late answers outside the kill of all replicas, of about 29,000 |
| --- | --- | --- | --- | --- |
| 2c8da896, under a profiler | 185, 204, 204, **322** | | 173 | 12 |
| 2c8da896 | 197, 127 | **782**, 187 | 175, 185 | 187 |
| The same with C2 under `SCHED_IDLE` | **267**, 135 | 233, 134 | 157, 198 | 2 |
| 889c8841 | 201, 133 | **711**, 196 | 201, 226 | 32 |
| 889c8841, 10 ms added to all that replicas send | | **325**, **257**, 238 | **321**, **460**, **321** | 31 |

In the last row the Java client alone had 256, 245 and 199 ms through the kills, and 258, 310 and 230 through the pauses. The second row has no safety verdict,
because our script wiped the replicas before their export. A first run under `SCHED_IDLE` is omitted, because its script injected overlapping faults.

- **A search started again at the new leader.** We attribute the 322 ms to that: the request was sent 47 ms before the fault, and the successor's workers then searched. The 150 ms now count from the admission
  at the forwarding replica. A simulated test covers it; the runs above do not isolate it. The price is a shorter search, and so possibly an undecided refusal.
- **The last attempt** took over 50 ms after a search that had timed out, which made two undecided refusals late without a fault.
- **The successor waits for a core.** Detection took 40 to 65 ms, and it led after 60 to 110. In the next 400 ms its state thread ran for 90 to 110 ms and waited in the run queue for 65 to 90,
  while C2 ran for 190 to 470 despite its niceness. The consensus, HTTP and log threads waited likewise. In the 782 ms the state thread ran for 160 and waited for 123, and the host took 8% of that machine over the run. In the 711 ms it ran for 243 and waited for 134. **This is not fixed.**

Under `SCHED_IDLE` the state threads waited 0.55 to 0.92 times as long as they ran, against 0.85 to 1.30. That is one run, with an election without a fault, as the second row had too.
A starved compiler thread can delay a safepoint, and we did not test a saturated machine, so it is not in the product. It is the next thing to try.

**After a kill of all replicas,** 97% of the reporting stations were fresh 4.6, 4.2, 4.4, 3.8 and 5.4 s from the launch, in the order of the rows. In the first:

| Step | Seconds from the launch | CPU time of the later leader |
| --- | --- | --- |
| HTTP ports open | 2.3, 2.9, 3.6 | 2.2 s in collector threads, presumably touching the heap; 1.4 s for the snapshot, model and TLS; 1.2 s on the main thread |
| Election, which needs all three | 3.5 | |
| The log is replayed | 4.5 | 0.4 s |
| Stations are fresh | 4.6 | |

The compilers used another 5.4 s in the first 4 s, and only a tenth of the cores was idle. Without them, that work needs about 1.5 s on four cores. The slowest replica sets the pace,
and no single step could save the missing second, so nothing was changed.
