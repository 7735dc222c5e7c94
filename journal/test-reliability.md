# Intermittent test failures

**Problem.** CI failed once, because `interlock status` sampled a follower during a leader timeout. We looked for every other
test that assumes what the service does not promise at an arbitrary instant.

**Method.** Test classes ran in loops, several at once, at load averages of 45 to 130. A script paused random JVMs of each run
with SIGSTOP and SIGCONT. A run is one JVM; in the third row it repeats its class five times.

| Stress | Failed runs before | After |
| --- | --- | --- |
| One pause of 60-400 ms at a time, with CPU burners | 2 of 91 | not repeated |
| Clusters: two pauses of 60-900 ms a second, overlapping | 7 of 24 | 1 of 10, then 2 of 29 with the log time fix |
| Other tests with sockets: pauses of 60-1,500 ms | 12 of 31 | 0 of 18 |
| Seven classes at once and 36 burners on 12 cores | not run | 0 of 11 |

Pauses of up to 400 ms found almost nothing. One of the seven failures was the script's own: its SIGCONT ended a pause that the
test had injected. `scripts/test` passed once with 4 threads and 4 forks on 12 cores. On 2 cores it failed on a planted bug, as
described below, and was not repeated in full.

| Cause | Observed | Change |
| --- | --- | --- |
| Two elections within a second made log time jump, which expired all readings | 10 of 489 elections | The new leader [asks its peers for a bound](log-time.md). Together with the next row, 0 of 239. |
| A leader timeout of 50 ms is below the pauses of a busy host | 4 runs | Five classes that inject no replica fault use 500 ms, as they already did below 8 cores. Their assertions, sleeps and 2 s limits are unchanged. |
| A replica answers 503 after a stall of 1 s | 10 runs | The tests' plain HTTP clients retry 429 and 503. |
| A release came before the delivery deadline, whose wait a new leader restarts | 2 runs | The test repeats it on that one error. |
| The scripted replica's stream limit let attempts time out unsent | 4 runs | It has a high limit, and the test connects first. |
| `kill -STOP` returns before the process stops; the follower's log held the decision | 1 run | The harness waits for the stopped state. |
| A download did not move to another replica after a 503 | by reading | Fixed in the client. |
| The fetch of OIDC keys timed out after 500 ms | by reading | It has 5 s. |
| Another process can take a released ephemeral port | by reading | Tests reserve ports through `PortAllocator`. |
| Status, links, revocations and a survivor's log were assumed to be current | by reading | Tests wait for the precondition. |
| A stall of 2 s refuses or fails one of thousands of plan steps | by reading | Only such a step is repeated, at most 3 times plus 1% of the steps. |

Wrong guesses: a station that lags by 400 ms did not break a line's plan, 300 repetitions of each suspected socket race passed,
and 100 simulated seeds gave identical totals in three JVMs.

A failed cluster test now lists the last elections and warnings, and `scripts/test` repeats all failures at its end.

## Short fault runs depended on chance

Their duration, faults, rates, seed, checker and assertions are unchanged. Both options add operators, and are off in the full
fault check.

**`PROGRESS`** needs one earthing. On a contended circuit, three steps must succeed within 10 s against contrary commands, tags
and `LOAD_INTERRUPTION`. In 34 runs, 1 to 15 earthing switches closed. The correct service closed none in two of three runs with
two faults. With `--planned-outages`, 7 to 17 closed in 12 runs. Earthing against a rival is now demanded by
`ScriptedExecutionTest.earthingCompletesThroughFailoversWhileAnotherOperatorTriesToEnergize`. We rejected running until an
earthing happens, which is a weaker demand.

**Planted bugs** were triggered by random commands. On 2 cores, `AGE_FROM_ARRIVAL` once caused no violation in 24 cases.

| Violations in a run | Before, 12 runs | With `--permit-probes`, 8 runs, 2 of them on 2 cores |
| --- | --- | --- |
| `NO_CONFLICT_CHECK` | 1-6 | 7-20 |
| `AGE_FROM_ARRIVAL` | 5-13 | 6-42 |

Probing both breakers of a tie gave only 4 to 11, so the probe opens a bus coupler instead. With the probes, the unpatched service
violated nothing but `PROGRESS` in the three runs above, and nothing in two runs with both options.

## What remains

The nine process test classes and the short fault runs that had a leader timeout of 500 ms use the default again. With 50 ms they passed
once, at load averages of 40 to 100 on 32 cores, but for one console text that was wrong at any timeout. An election no longer fails a test, because
log time continues and the clients retry. Below 8 cores, `up` and therefore these tests still choose 500 ms.

The short fault run keeps `--planned-outages`, because a contended earthing within its 10 s is a matter of chance: the rival's commands are
legitimate, so no fix of the service changes the odds.

Readings that are 2 s old are rightly stale, so a stall of that length still fails a test that expects a permit. That happened
once afterwards: the test paused one IEC 104 gateway, and the script paused the other twice, the field and the leader.

## A click while a new hold moves the buttons

`showsTheTagsOfAWireAtTheFarEndOfItsLine` failed once: the page showed the new hold, but the click on "Add portable earth…" had opened no dialog. The hold that it left then failed `showsATagOnEveryPageThatItAffects`.
The test clicked without waiting for the hold, whose 400 characters appear above that button. We infer that the button moved between the driver's hit test and its click; that was not reproduced. The test now waits for the hold.
