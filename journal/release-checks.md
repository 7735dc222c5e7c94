# Earlier bugs, old data and the manual, before 5.0.0

All runs and judgments here are model-run. Each ran once, on a busy 32-core virtual machine.

## The scripts of earlier bugs

There are 178 scripts for the bugs of 3.1.0 and 4.0.0, each on real processes. They are not in the repository. The [independent check](independent-check.md#earlier-bugs) had run only 67.
They ran on 4df17610 (14), c5f11f29 (102) and 232ba623 (59), with about one core for each cluster. To start faster, the processes had only the first-tier compiler and no warm-up. The controls were not run.

| Result | Scripts | Bugs | Cause |
| --- | --- | --- | --- |
| Held | 168 | All others, with every one of new-1 to new-17 except new-6 | |
| Held after a change of the script | 2 | field-10, field-14 | Both expect two started connections, and only the owner has one now. The changed scripts wait for two open connections, and send events to a started one |
| The same, but the bug shows with another profile | 1 | field-15 | It did not wait for the quarantine. With `perConnection` it [fails](field-path.md#real-processes), and is a known issue |
| **Fails** after a change of the script | 1 | new-6 | It did not wait for the quarantine either, which hid [the rest of the bug](bugs/new-6-close-after-quarantine.md). Now a known issue |
| **Fails:** the accepted price of one owner | 1 | field-13 | A takeover makes the station unknown. It held in 4.0.0, and is a known issue |
| **Fails,** as in 4.0.0 | 2 | known-5, proxy-18 | Known issues |
| Not run | 3 | operations-3, operations-5 | Rolling upgrades from 1.0.0 and 2.0.0, which 5.0.0 does not support |

Five of the 168 first failed in their set-up, and held when repeated: field-1, field-3, field-4, operations-10 and new-3. Their clusters had not started or answered in time, with up to three on two cores.

67 of the scripts for the rules and the field ran again on bf6d561e, two at a time on two cores. 66 held. **field-4 failed** there: 9 of 20 openings just after a gateway's failure were refused as `UNDELIVERABLE`.
It had held on c5f11f29, and held once more alone on those cores. The takeover probably exceeded the [150 ms that a dispatch waits](../docs/permits.md#opening-at-a-silent-station); that was not traced.

The bugs new-18 to new-29 have no script. Their tests are named in [`bugs/`](bugs), in [cluster identity](cluster-identity.md) for new-20 and new-22, and are `RequestCredentialTest` for new-19.

## Data and backups of earlier releases

`StoredFormatTest` has fixtures with seven decisions of each release. In addition, each release was built from its commit, and ran 14 s of its own benchmark on 12 stations. It then stored a tag and a backup.
232ba623 (for 1.0.0, c5f11f29) started on its data directories, and again on the restored backup. Both times it raised the format level to 5, and the tag was listed and refused a command.

| Release | Decisions | Missing in the new export | Different | `audit verify` of one replica |
| --- | --- | --- | --- | --- |
| 1.0.0 | 302 | 0 | 1 permit had expired since | Intact, no mismatch |
| 2.0.0 | 313 | 0 | 3 permits had expired since | The same |
| 3.1.0 | 286 | 0 | 0 | The same |
| 4.0.0 | 209 | 0 | 0 | The same |

A first attempt with 3.1.0 never became ready: a leader exited because its state thread ran no task for 10 s. Three clusters shared two cores then, and a client beside them took 5 s to load one class.

## Following the manual

| What | Result |
| --- | --- |
| A fresh clone of 12e9f46d, with Java 17 as the default `java` | `./interlock` found JDK 25 by itself. The demo passed in 119 s, on cores that it shared with three other clusters. The README's four further commands gave the stated outcomes |
| The package, unpacked elsewhere | All scripts above ran on it. It starts from a path with a space. With Java 17 and no `JAVA_HOME`, it names the version that it needs |
| The seven steps of the DNP3 page, with its own point list, against an outstation of opendnp3 3.1.2 | The close completed, with one operate. Two texts were fixed: a link problem said "this gateway" without naming it, and a probe without a result printed an empty list |
| Loading, on 20 generated stations | An opening was refused for a transformer at 105%. After the override, it measured 55.5 MW of 53. `audit verify` replayed the decisions |
| 337 variants of point lists, an overlay, a schedule and a model: encodings, delimiters, title rows, number formats and damaged cells | None was misread or crashed. The rejections named their cause |

## Logic that was written twice

- **"Is this an opening?"** had six definitions. It is now `Action.isOpening`.
- **"Is this node supplied?"** Holds had two searches of their own, and plans a third. They now share `NodeSearch`, and `TopologyState.hasSensorReading`.
  Other searches remain, because each runs on another structure: the kernel's on proofs, `SwitchGraph` on contracted stations, `ComponentLabels` for all nodes at once, the previews' incremental coloring, and the load flow's on buses.
