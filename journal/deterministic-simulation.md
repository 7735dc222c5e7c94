# Deterministic simulation

## Problem

The dangerous executions need a fault within a millisecond of a particular message. Process tests take about 20 s to start a
cluster and cannot repeat an interleaving.

## Design

Production replicas, gateways and stations run on one seeded scheduler. A seed is 15 s of virtual time (50 s for one in ten) on
a three-station grid, with 17 kinds of overlapping faults, and costs about 1 s of CPU. The checkers compare the committed log
with true time and the true field.

Seeds 1 to 10,000 covered 74,758 terms, 6.6 million decisions and 1.2 million executed commands, after the first two fixes below.
They broke no safety check. One failed the liveness check (the third row), and passes since its fix.

## Bugs that it found

| Seeds | Symptom | Cause |
| --- | --- | --- |
| 34 of the first 60 | A replica halts at start | A clock response arrived before the first snapshot was installed. |
| 735 | Archive hash chains differ | An index of dispatched devices had another order after a snapshot install, so two permits completed in another order. |
| 1770 | All stations stay unknown | After a power cut, a gateway that awaited a catalog waited for its 30 s timeout. |

## Planted bugs

| Bug | Failed seeds of 40 |
| --- | --- |
| Reply before the commit | 40 |
| Lookups miss entries that are committed but not yet archived | 40 |
| A new leader continues from the last logged time | 19 |

A test also requires that the accident checker fires when `UNSYNCHRONIZED_PARALLEL` is not checked.

## Two checks that were changed after they failed

- "A command starts within 4 s of its decision" failed 22 of 300 seeds, all with a breaker opening, up to 10 s late. An opening
  may go to a stale station, whose clock the leader knows only to within the age of its last echo, and a lower bound would make
  every opening fail on a link that lags by 3 s. The permit stays outstanding meanwhile. The check is now the logged age plus
  2 s: tighter than before for a fresh station, and looser for a stale one.
- The liveness phase sent its commands at the instant of healing. In seed 193, one went to a station that had just restarted, and
  so reserved its device, as the design requires. The commands now start 2 s later, with the same 5 s limit from healing.

### Independent review of both changes

Neither replacement was as strict as the original, and both are now restored.

- **Command start.** The new bound had no upper limit and trusted the age that the service had logged. That hid a real bug: a
  31 s jump of log time counted as age, and extended the deadline at the station. The service now excludes jumps. The check is
  the logged age plus 2 s, and never more than 4 s.
- **Liveness.** The explanation of seed 193 is right, and the later commands have less time, not more. But the change exempted
  every command of the first 2 s, not only those for a restarted station. A second device in each station is now closed at the
  instant of healing. It must move within 5 s, unless its logged command names a station epoch that has ended.

Seeds 1 to 600 pass with both checks: 5,117 terms, 408,987 decisions and 77,722 executed commands.

## Seeds of version 3.0.0

All passed on a4b55284 at the first attempt, in 7.3 core-hours on four 8-core VMs. That includes the four seeds that 2.0.0 failed,
although any change of timing gives a seed another execution: `MembershipFailureTest` and `SingleActiveConnectionTest` script their faults.

| Test of `RandomFaultSimulationTest` | Seeds | Terms | Decisions | Executed commands |
| --- | --- | --- | --- | --- |
| Station link | 1 to 10,000 | 78,253 | 6,910,761 | 1,374,953 |
| IEC 104 with real RTU behaviors | 1 to 10,000 | 77,770 | 8,535,555 | 1,278,938 |
| Holds, model updates and orders | 1 to 1,000 | 8,053 | 748,845 | 161,468 |

On a26917d5, seeds 10,001 to 15,000 of the first two tests and 10,001 to 10,500 of the third passed too.
