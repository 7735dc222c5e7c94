# Format level

**Problem.** The decoders of release 1.0.0 reject unknown fields, types and enum values. A replica halts on such an entry, and
a connection closes on such a gateway message. Archive entries must also keep their exact bytes, or the hash chains diverge.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who keeps new data from old readers? | A check at each writer: a forgotten one halts old replicas, and no test of a single version shows it. A second Jackson mapper: the leader's state would hold fields that its followers never receive. | `@SinceLevel` marks, and one converter that runs before the leader applies an entry. `FormatSchemaTest` compares all unmarked elements with the released schema. |
| How does a peer state its level? | A new message or field, which old gateways and replicas reject. | Two bytes after the Smile document, which their decoder never reads. |
| Do gateways hold the level back? | Yes: they are not members, so an absent one is unknown. | Each connection has its own level. |
| Proposals stored at level 1 | Comparing values at approval: 1.0.0 did not store what the proposer saw. | They end at the upgrade. Until then a leader approves only those whose whole life it has applied. |

## What the released binaries showed

`scripts/upgrade-check`: 420 stations, 150,000 position changes and 60 commands a second, on 32 cores shared with other work.

- We assumed that old clients keep working. The 1.0.0 Java client failed on the first `BYPASS_REMOVAL`. Clients are therefore
  upgraded first, and omit new request fields at their default.
- An old follower logs a verification mismatch when the new evaluator gives other reasons. The logged outcome stands.
- Gateways first: 17,324 requests, none failed, slowest 174 ms. Replicas first: 20 of 17,233 failed with status 429, and p99
  was 911 ms; the check did not keep those logs, and now fails on any failed request. A second run failed 3 of 13,800 in the
  same way (p99 192 ms). **This is open.** We suspect that a just restarted leader cannot keep up with the flood.

## From 2.0.0 to 3.0.0

420 stations and 60 commands a second from the 2.0.0 client, about 20,000 requests a run. No run had an accident or a mismatch.
The first three rows ran on builds between a4b55284 and 58a707d6, and the others on 58a707d6.

| Machines | Changes/s | Order | Failed requests | Remark |
| --- | --- | --- | --- | --- |
| One 8-core VM | 150,000 | replicas first | 19 | stopped at the wrong comparison described below |
| The same | 150,000 | replicas first | 305 | for 30 s, a minute after the last restart, with 1 to 12% of the CPU idle |
| The same | 150,000 | gateways first | 2,675 | the 2.0.0 leader shed requests before any replica was upgraded |
| Another 8-core VM | 15,000 | replicas first | 0 | **passed**; p99 51 ms |
| The same | 15,000 | gateways first | 0 | **passed**; p99 91 ms |
| 4 cores for each process, by hand, without IEC 104 | 150,000 | replicas first | 87 | 44 after the first transfer to 3.0.0, and 40 under a 2.0.0 leader. The hypervisor took up to 21% of a VM's busy time |
| The same | 150,000 | gateways first | 20 | all within 2 s of the first transfer to 3.0.0 |

**The check still fails at its default rate.** Eight cores cannot carry that flood with either release, so it got `UPDATE_RATE`; the default is
unchanged. The last two rows confirm the suspicion above: a replica that leads for the first time since its start falls behind the flood
for 2 s. The missing numbers in the sequence of request ids gave the times.

**An attempt that failed.** The warm-up has no movement without a command, so we added 40 reports of trips and reclosings to each of its heartbeats.
In four alternating first terms under the flood, on a shared machine, the slowest answer took 61, 147, 2,270 and 76 ms with that, and 42,
41, 928 and 963 ms without. The warm-up made 14 to 84% fewer decisions. With no gain to show, it was dropped.

**The comparison of the hash chains was wrong.** It compared their ends, but the replicas stop at different versions: one lacked the four versions
that were logged during the shutdown. Its export of all decisions with their hashes was identical. The check now compares those exports,
after a last decision whose hash covers everything before it.

**Stored data.** Clusters of 1.0.0 and 2.0.0 were filled through the API, and both their directories and their backups were opened with 3.0.0.
Decisions, tags, users, rule modes, the model and a retry were unchanged, as were the movements, releases and orders of 2.0.0. Its cancelled order had its
steps again. The 2.0.0 client read every list while a replica, a gateway and a station were lost. Only `AlarmCode` has new values, on a route that it does not know.

On 32 cores, 29728dbf passes in both orders at the default rate: none of 41,519 requests failed, and the slowest took 179 ms.

After the work on speed, ac27aa53 failed on 16 cores beside simulation runs: 2,198 of 18,429 requests failed, and the load ended before the upgrade.
A second run had 32 cores and `LOAD_SECONDS=240`. Replicas first, none of 27,675 requests failed, the slowest took 105 ms, and the audits and restores passed.
**Gateways first, 10 of 27,692 failed** and 331 took over 250 ms, without an accident or mismatch.

## Which release fails the requests

Request ids are consecutive, so those missing from `audit export` date each failure. All runs had the default rate, on 32 cores beside builds and tests.

**A leader of 2.0.0 is saturated by the flood.** All ten failures above fell into its terms, and seven preceded the first upgrade of any process.
It decodes both gateways' batches on its state thread, and gives requests 1 ms in each pass. We suspected the new gateways, because that thread's
share rose from 75 to 90% in one run. A control changed only the gateways of a 2.0.0 cluster, back and forth. The thread was 93, 94 and 92% busy with the old
ones, and 94 and 97% with the new; 32 of 11,317 requests failed. A new release cannot mend that leader. The check still counts its failures.

**The rise from format level 1 overloads the new release.** Both runs from 1.0.0 failed only 2 to 9 s after it, with under 10% of the machine idle.
It starts the tracking of movements on every copy of the state, in code that C2 has not compiled. The workers' CPU time more than doubles for good.
`DecisionWarmUp` now trips and recloses the breakers of one station after each command. Shorter runs of only the replicas' upgrade, alternately:

| In the 8 s after the rise | Without | With | Without | With |
| --- | --- | --- | --- | --- |
| C2 of one replica, CPU seconds | 12.8 | 8.7 | 7.4 | 5.0 |
| Its workers | 8.6 | 9.2 | 12.6 | 8.3 |
| Idle share of the machine, % | 7 | 28 | 17 | 44 |
| Whole run: failed; slowest answer, ms | 9; failed | 0; 141 | 0; 228 | 0; 147 |

Other work on the machine differed too, so the gain is likely but not isolated.

| From | Build | Order | Failed requests of about 20,700 |
| --- | --- | --- | --- |
| 1.0.0 | 2c8da896 | gateways first; replicas first | **44**; **14**, after the rise. Audits and restores passed |
| 2.0.0 | 2c8da896 | gateways first; replicas first | 0; **85**, all under leaders of 2.0.0. Audits and restores passed |
| 3.0.0 | 7b321d60 with that warm-up | gateways first | 0; the slowest took 52 ms. Audits and restores passed |
| 1.0.0 | The same | replicas first | 0; the slowest took 294 ms |

A first run from 3.0.0 timed out, because the check recognized an upgraded leader by `upgradeBlockers`, which is empty between releases with one level.

## To 3.1.0

| From | Build | Order | Failed requests | Audits and restores |
| --- | --- | --- | --- | --- |
| 1.0.0 | 3cdd5fae | replicas first | 0 of 20,741; the slowest took 223 ms | passed |
| 1.0.0 | 3cdd5fae | gateways first | 0 of 20,753; 167 ms | passed |
| 2.0.0 | c9d2e1ab | replicas first | **29** of 20,580 | passed |
| 2.0.0 | c9d2e1ab | gateways first | **159** of 20,527 | two audits passed; we stopped the rest |

In the last run, all 158 requests that the log lacks fell into terms of 2.0.0. The run before it is different: the log lacks four, all after the whole upgrade, and no answer came for 5.1 s.
The machine's I/O wait rose from 1 to 9% then, and both gateways' polls timed out. We suspect a stalled disk, but did not confirm it.

## Level 5, and no code for releases before 4.0.0

**Problem.** The leader could decide at any of four levels, so each fix had to preserve four behaviors, and consensus had a second way to ask
peers about their logs. The redesign of the state would have had to carry all of that.

**Pinning level 4 came first.** The fixtures are what the released binaries derived: 23 logs of clusters that ran the reproductions of bugs, and over 600
logs of the state machine's own tests, recorded with real model encodings. The tests' logs are dense in the cases that level 4 introduced, and cost 0.7 MB.
The logs of three planners' tests were left out: 1 MB, mostly models. The archive, history and backup of each release come from `StoredFormatGenerator`
(for 3.0.0, at 9087580a).

| Question | Rejected | Chosen |
| --- | --- | --- |
| A leader finds data below level 4, after a restore or a restart on old data | Keeping the deciders' old branches until every member has stated its level | It logs the upgrade to level 4 directly after `NewTerm`, before a restore. Every peer supports that level. This also fixed operations-150 |
| A peer before 4.0.0 connects | A new protocol version, which 4.0.0 would reject | Its shorter hello is rejected, with the upgrade step in the error |
| The upgrade waited up to 2 s for acknowledged breakers | Keeping it | Only levels below 4 needed it, and those now rise only after a stop of all replicas. A breaker that moved meanwhile counts as a trip, which is the safe side |

Applying keeps all its conditions, because `audit verify` applies old entries again. The gateway's and the telemetry's conditions go with the old field path.
