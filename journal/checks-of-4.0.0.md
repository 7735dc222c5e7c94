# Checks of version 4.0.0

Each ran once, on a 32-core AMD EPYC virtual machine. After 1e517f41, the only change of the product is the undoing of [field-171's fix](bugs/field-171-second-event-waits-at-isolated-gateway.md).
The figures of the fault checks are [below](#fault-checks-and-upgrades).

| Check | Commit | Result |
| --- | --- | --- |
| The 161 scripts of the bugs of 3.1.0, and their controls | 1e517f41 | 159 held; known-5 and proxy-18 still show. All controls held. Three scripts were adapted to format level 4 and to the new choice of a survivor. |
| `RandomFaultSimulationTest`, seeds 1 to 2,000, with deviating outstations and with orders | c3a24c93 | Both passed. |
| An independent checker of recorded requests, with mixed RTUs and with five replicas | 1e517f41 | 15,146 decisions and 30 faults gave no unsafe permit or lost decision. The first run failed; see below. |

## Failures that were not traced

- **200 faults, `TRIP_RECORDS`.** The ten listed violations are breakers with one recorded opening too many, as in [overflow-repeats-trip](bugs/overflow-repeats-trip.md). The load average was 70 to 100,
  so the run's times say little. 523 of its late or failed answers had no fault.
- **36 faults on 886509e6, `OPENING_EXCEPTION`.** An opening was `UNDELIVERABLE` at a station that the checker took for fresh. The record was not kept. The two later runs passed that row.
- **36 faults on 5e849a5f, `ANSWER_TIME`.** The late answers after a pause of both gateways were gone. Four others had no fault, while the cores waited 841 s for the host.
- **The upgrade with the replicas first.** One request held the state thread for 187 ms, and 8 replies had status 429. We do not know which release was the leader.
  The other order passed with 11 late answers, of up to 371 ms.
- **The recorded requests.** Two commanded openings were recorded as uncommanded, which fits false-trip and core-151. A trip and reclose during a loss of the quorum were
  not recorded, apparently after an overflow (known bug 31). The other failed rows followed a restart that the checker had not recorded.
- **An overloaded run of three faults on 886509e6** failed `SECTION_CHANGE` once, for two changes of 20 ms at a `HIDDEN_TRAVEL` station (probably known bug 6).

## Fault checks and upgrades

No run of 4.0.0 below gave a wrong permit or lost a decision, but **every fault check failed** at least one row. Each is one run with `--restoration`.

| Run | Decisions | **Failed** rows |
| --- | --- | --- |
| `1e517f4`, 200 faults, 16 cores of an overloaded machine | 233,710 | `ANSWER_TIME` (592 of 107,403), `RECOVERY` (4 of 200, up to 11.7 s after a kill of all processes), `TRIP_RECORDS` (29 of 47,309) |
| `5e849a5`, `--seed 91210 --faults 36`, 32 cores that their host delayed | 45,859 | `ANSWER_TIME` (4 of 19,917, up to 316 ms) |
| `886509e`, the same on 32 idle cores | 44,226 | `ANSWER_TIME` (15 of 18,849, up to 363 ms), `OPENING_EXCEPTION` (an opening was `UNDELIVERABLE`) |

Separate machines were last checked with 3.1.0 (`c9d2e1a`; 4-core replicas, power losses and partitions). That failed `ANSWER_TIME`: 1.8% of the answers were late, and some took up to 608 ms without a fault.

`scripts/upgrade-check` from 3.1.0 to `1e517f4` passed with the gateways first. With the replicas first it **failed**, because 8 replies of about 20,500 had status 429;
its audits and restores passed. From 2.0.0, whose leader that load saturates, requests [fail too](bugs/known-bug-21-upgrade-from-2.0.0.md). On 8 cores it
[needs](format-level.md#from-200-to-300) `UPDATE_RATE=15000`. [Earlier runs](fault-harness.md) have their own note.
