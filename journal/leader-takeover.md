# A leader takeover that waits only for round trips

**Problem.** The number that matters is the slowest answer through a failure. On separate machines, 4.0.0 took 75 to 204 ms for a killed or paused leader
on one site, and 190 to 342 ms at three sites 20 ms apart. Two timers of 50 ms dominated on one site, the followers' and the client's. Across sites, four
sequential round trips followed them. With R the round trip, F one sync and D the suspicion timeout, the limit for one decider is 2R + F + D.

**Kept:** Raft, MicroRaft and the log. QuePaxa and Copilot were rejected, because our entries depend on their predecessor and log outcomes. Flexible quorums
lose decisions with a site. Entries inside a vote request would outrank committed ones.

## What each change gains

`TakeoverTest`, 30 seeds, before the last change in the table. Each row removes one change from all the others. Cells are the slowest answer of a trial in
virtual ms, as median (worst), so they contain no CPU time. The client is at a random site.

| Without | 3 replicas, one site, pause | 3 at three sites, pause | 5 at three sites, pause | 5 at three sites, no fault |
| --- | --- | --- | --- | --- |
| Nothing | 13 (14) | 71 (94) | 75 (103) | 21 |
| Fast suspicion | 47 (51) | 106 (128) | 110 (135) | 21 |
| Request copies | 51 (51) | 101 (112) | 104 (122) | 41 |
| Follower commit, and so early start | 13 (14) | 94 (104) | 104 (115) | 41 |
| Answers from a follower's receipts | 13 (14) | 93 (104) | 103 (113) | 41 |
| Early start | 14 (15) | 92 (115) | 95 (124) | 21 |
| Early vote | 14 (15) | 82 (104) | 75 (103) | 21 |
| Requests as pre-vote grants | 13 (14) | 71 (94) | 83 (114) | 21 |
| *With* late copies answered at the loss of the leader | 13 (14) | 63 (73) | 74 (84) | 21 |

The limit is 11 on one site and 51 at three. With everything, five replicas at three sites take 63 (73) after a kill, 81 (104) when the leader's site is cut off,
80 (103) with a leader that runs for 3 ms in every 30, and 83 (89) when the successor fails too. Asynchronous logging and the warm-up of elections were not measured alone.

## On real processes

4.0.0 and 6b607b4a alternated three times on an idle AMD EPYC virtual machine with 32 cores. Three replicas, the gateways, the field and the load shared 14 of them, and a second cluster
ran on the others. Cells are the slowest answer of a trial in ms, as median (worst). No request failed, and no station turned unknown.

    FailoverBenchmark --trials 3 --rest-seconds 1 --fault PAUSE,CUT_OFF,PAUSE,KILL

| Fault of the leader, routine load | Trials | 4.0.0 | 6b607b4a |
| --- | --- | --- | --- |
| Paused | 12 | 71 (105) | 26 (37) |
| Cut off | 9 | 73 (84) | 28 (38) |
| Paused, while a follower still warms up or has just ended that | 6 | 87 (120) | 89 (110) |
| Killed; from the second trial on, survivors have just restarted | 8; 9 | 67 (83) | 53 (**139**) |

Both kills over 100 ms were the third of their run. The successor led within 27 ms of the first suspicion, and its only follower later lost it for a moment. The cause was not traced.

The second cluster was always 6b607b4a, with `bench --scenario restoration --https` and leader faults 4 to 6 s apart. Cells list the slowest answer during each fault and the 2 s after it,
so neighbors can share an answer. No request failed.

| | Paused | Slow | Killed | p50 of the run |
| --- | --- | --- | --- | --- |
| One site | 145, 53, 35, 19; 54, 121, 29, 16; 190, 190, 26, 28 | 35, 37, 28 | 35, 37, 25 | 3 to 4 |
| Five replicas at three sites | 108, 211, 96, 121; 107, 95, 95, 301; 148, 225, 100, 154 | 131, **301**, 154 | 131, 100, 102 | 25 |

The first two pauses fall into the first seconds of the restoration. Their successors led within 12 ms of the first suspicion on one site and 76 ms at three, so most of those times is not the election.
**A slow leader across sites needed two or more terms in all three runs:** it resumed during the election, and had the longest log. A deposed leader now stays out of the next round,
which cut the worst of 150 simulated trials with jitter from 149 to 128 ms. The simulation never showed 301, and the real runs were not repeated.
The one-site clusters had two to four needless elections each while the load rose, in their first 20 s, and none later. An hour on four cores for each replica was not run.

With a whole cluster of 20 stations on four busy cores and `leaderTimeoutMs` 50, each phase took 20 to 30 s. No phase had a jump of log time, an unknown station or a failed request.

| Stalls of random replicas | Of the leader; terms with 4.0.0 | Of the leader; terms now |
| --- | --- | --- |
| None | 0; 0 | 0; 0, and one term in four further phases of 8 s |
| 100 ms | 10; 10 | 10; 10 |
| 30 ms | 8; 0 | 7; 2 |
| 300 ms, always of the leader, with one and then two of three replicas upgraded | | 17; 17 |

Copies made no difference there: p50 was 11.4 and 6.3 ms without them, and 11.1 and 6.8 with them. A consensus thread took 25 to 35% of a core, against 23 to 26%.

## Suspicion

Every replica sends each other one a keepalive every 2 ms. Any input counts, also a part of a frame, so a large entry on a slow link causes no election.
Keepalives use the idle bulk connection. On the control connection, each lost one stalled the votes behind it: at 2% loss, 5 of 300 simulated site losses needed a second
term, and the slowest took 413 ms. On the bulk connection 1 of 600 did, when a vote needed a retransmission; a candidate therefore waits at least 75 ms for its votes, not 50.
Now none of 600 does, and they take 140 (207), against 184 (247) in 200 seeds of 4.0.0.
Silence is counted in the follower's own ticks, so its own pause blames nobody.

| Backoff | Result |
| --- | --- |
| None | In a prototype, random pauses of 30 ms caused 27 to 30 terms in 5 s. |
| Doubling with each term, with a half-life of 1 s | The prototype's: 4 to 5 terms in those 5 s. Rejected by reasoning: it forgets within seconds, so each collector pause costs an election again. |
| The second longest gap of that peer in the last minute, plus a quarter | Chosen. Followers are observed too, so most gaps are learned without an election. Gaps over `leaderTimeoutMs` are failures, and teach nothing. |

A process has the full timeout during its warm-up and for 2 s after it, which also keeps short-lived test clusters as stable as before.
**Wrong at first:** each new *session* had that period. A pause of 3 s ends the sessions, so in the first real benchmark (32279d32) one follower
still waited 50 ms in almost every repeated trial, and nothing was gained. The simulation missed it, because it had one fault for each cluster.

**Also wrong:** in that benchmark a leader that ran for 3 ms in every 30 taught its followers to wait 42 ms, and kept its term for a second. [Slow leaders](slow-leader.md) has the
rules for that case, and for a stalled state thread.

## Elections

- A pre-vote request shows that its sender has lost the leader and would grant a better one. The best replica therefore starts its candidacy as soon as all
  that it hears have asked. **Wrong at first:** a replica that lost the leader late counted requests whose senders supported another by then. That split the votes
  in 4 of 40 gradual cut-offs of five replicas. Ignoring the requests from before its own loss left rare splits. A replica that finds two such requests now asks explicitly: 0 of 400.
- Voters could grant pre-votes to two replicas in turn, which both became candidates. A replica now also waits for the answer of each rival whose request it has seen.
- Among three voters, the outranked one also casts its real vote unasked. The candidate's log may have changed since its request, so the vote carries the voter's position,
  and the candidate compares. MicroRaft repeats a vote without comparing logs, which would have bypassed that check; `RaftCore` now refuses it.
- With a short timeout, a leader often resumes during the election. Voters no longer refuse a real vote for its sake, because the candidate's term deposes it anyway.
  A candidate that can see that nobody will win starts the next round at once, instead of after 50 to 100 ms.
- The delay of a recently restarted replica is relative to the longest-running survivor.

## Follower commit, reads and early start

Each voter tells the followers how far it has synced. A follower commits by the leader's rule, with trusted voters and a committed configuration only.
It does so only under a leader that announces the new read rule in its heartbeat: a read waits until the leader has committed all that it had *sent*.
Answering with the uncommitted last index instead could block a follower's reads for seconds if that leader failed.

The last acknowledgements of a failed leader's term arrive before the election ends, so the winner usually knows its whole log to be committed, and starts at once.
That needs no speculative tail. In all 17 takeovers of five real replicas at three sites whose logs we read, it led within 9 ms of its election. A tail that reached only a minority still costs R.

| Planted bug | Found by |
| --- | --- |
| The old read index | 9 of 30 seeds of `RandomFaultsTest` with short faults, and a scripted test |
| A commit without a majority | 10 of 30 seeds |
| Acknowledgements of any term | 62 of 100 seeds |
| Counting a suspect replica | `FastTakeoverTest` |
| No clock bound before the first entry | `TakeoverTest`, with a failing successor |

## Copies and answers on followers

A follower never forwards a copy, so copies cannot load the leader. It answers when it commits the receipt, runs the copy if it becomes the leader, and sheds it after 100 ms.
Forwarding at a change of leader was rejected: the successor has its own copy. While the leader answers other requests, the client's retries are copies too.
A logged rejection is answered from its receipt on every replica, without a read barrier.

Only the leader knows whether a decision is a replay for a given call. For a forwarded call it therefore reports the version at which the call arrived. A copy is answered from an entry
at most 50 ms older than itself. One that arrives after its entry waits, because answering it at once would race with the leader's reply and flip `replayed`.

**Found on the way.** The client sent requests without a key to several replicas. The warm-up's network never announced readable sockets, so its replicas suspected each other.

## The clock bound

A leader that failed before its first clock response caused a jump of 31 s, and more terms make that likelier. Sending the list of counted voters would have needed a new message.
Instead every replica probes every other, and a new leader answers the last probe of each before it appends. That bound is loose by at most one probe interval, and the next probe replaces it.

## Copies under load

The client's budget for copies is 700 calls a second, and any 429 stopped them for a second. A large storm has 940 requests a second, so a failure could find the budget empty, and
cost the whole retry delay. Calls without a token now wait in one set for each replica, and send their copies once that leader has been silent for 10 ms or is replaced. A timer for each call was
rejected: a burst has thousands pending. A copy that a successor is running also counts as the attempt, where the client used to repeat it at two replicas. Neither change was timed alone.

## Gateways

A successor announced itself after its first commit, and held each dispatch to an RTU until that gateway had answered. The SCADA proxy repeated its requests only then.

| Option | Verdict |
| --- | --- |
| Keepalives from gateways every 10 ms, and every proxy request to all replicas | Permanent load, and a recent keepalive does not prove that the gateway outlived the leader. |
| Announce the leader before its first commit | Saves one round trip of two, and publishes a log time that no later leader need continue. |
| **A replica that loses its leader asks the gateways for contact,** and gets the proxies' open requests with the reply | Chosen. The exchange overlaps the election. |

With all replicas and gateways 20 ms apart, a dispatch through a paused leader took 94 to 95 simulated ms, and is now within the test's limit of 75. Neither path was timed on real processes.

## The restoration on real processes

An idle AMD EPYC virtual machine with 32 cores; three runs with new seeds. Cells are the slowest answer during a fault and the 2 s after it.

**420 stations,** one cluster on 14 cores and one at three sites on 18. No request failed. The grid of b876dac0 has wind farms, whose searches took up to 244 ms without any fault, so
only the first rows show the takeover. The delay is a sudden one, which followers see as a gap.

| | Paused | Starved | Stalling replicas | Killed |
| --- | --- | --- | --- | --- |
| One site, 7a9b3c1a | 44, 42; 60, 49; 35, 38 | 285, 111, 69 | 45, 41, 55 | 33, 41, 55 |
| b876dac0 | 53, 54; 129, 42; 58, 82 | 91, 345, 52 | 49, 38, 67 | 49, 38, 51 |

| | Paused | Site cut off | Slow | Delayed | Killed |
| --- | --- | --- | --- | --- | --- |
| Three sites, 7a9b3c1a | 109, 99, 112 | 111, 114, 84 | 172, 123, 107 | 89, 88, 93 | 114, 110, 86 |
| b876dac0 | 286, 165, 281 | 154, 221, 396 | 133, 384, 132 | 133, 124, 108 | 161, 139, 111 |

On one site, 29 to 45 ms of the slowest answers at a pause or kill passed before a successor had the request. That fits a timeout that earlier gaps had raised.
The handover for starvation never fired: the starved leader missed keepalives first. That led to the rule for a [mostly silent leader](slow-leader.md), which these runs precede.

**4,200 stations.** Before [concurrent checks](concurrent-checks.md), a traced pause failed 38% of the requests around it, and a second one, whose successor had led before, 2%. Both elections
took under 20 ms after the suspicion. **Needless elections, our first suspect for the failures without a fault, were not their cause:** a run without any election failed 12%, with a saturated state thread.

A follower verifies an approval with the logged proof, so the search for proofs stayed cold. It now repeats every third approval as a leader would, while it has no backlog.

| | Paused | Slowest request at that takeover | Slow | Killed | Failed |
| --- | --- | --- | --- | --- | --- |
| 2ad0bb7b | 912, 307, 340 | 912, 246, 340 | 302, 444, 290 | 90, 191, 198 | 0, 0, 0 |
| With those rehearsals | 540, 272, 630 | 201, under 199, 184 | 459, failed, 653 | 123, 543, 173 | 0, 3, 0 |

The rehearsals seem to shorten the first takeover, but the runs do not show a gain overall. Single searches took up to 524 ms, the host delayed the cores in one run of each row, and one run had a needless election.
The suspicion took 24 to 68 ms, because the leader's collector paused for up to 49.

Two flaws of the successor's contexts were then found by reading, and their fixes are **not timed:**

- A refresh had 40,000 steps. At 420 stations a follower's context needed 2,400 after 0.5 s, which scales to about 48,000 for the larger storm and pool. It now continues until it is complete.
- A new leader replaced the context that it took, and lent the unfinished replacement to the next request. A follower now keeps one more.

## Open

- **The large size misses its 100 ms at a takeover;** see [the successor's first seconds](takeover-under-load.md). The two fixes above and the rehearsals were not timed alone.
- **One site is at or just above its 50 ms,** because of the raised timeout. A false election costs only about 10 ms there, so try a shorter window or the third longest gap, against the limit of one needless election a minute.
- Not measured: packet loss, successors that have just restarted (139 ms above), the CLI, separate machines, and an hour at storm peak.
- A dispatch to an RTU whose gateway failed with the leader waits 200 ms for that gateway.
- Early start on a tail that is not known to be committed, early vote for five voters, and copies of the first request of a CLI process, which knows no leader yet. No measurement asks for the first two.
- `up` can lose packets, but only `bench` and the fault check can cut off a site.
