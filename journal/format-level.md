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
**Gateways first, 10 of 27,692 failed** and 331 took over 250 ms, without an accident or mismatch. We did not find out which release led then. This is open.
