# Openings at silent stations

## Problem

In 1.0.0 an opening was refused if any value of the unknown readings let it endanger a permit. With 40 permits, that blocked
37% of the openings when half of the stations were silent, and all of them when all were ([conflicts](conflicts.md)). A
dispatched disconnector blocked until its station reported again. Holds were checked beside the rules, by comparing "could
energize" before and after an opening. One unknown breaker made both true, which hid the conflict.

## Retained readings

| Option | Cost | Result |
| --- | --- | --- |
| A copy of the readings for each permit | one write per permit for each update, and a grid-sized array per permit in snapshots | not built |
| Only the values in the permit's proof | small | not built: it ties the replicated state to one evaluator, and another proof may need other values |
| One table of (point, last value, version at which it was lost) | O(1) per update | chosen |

A permit retains the entries that were lost after its last check. These sets are nested, so the check writes each entry to
the topology once, newest first, tests each group of permits on the way, and restores the readings. Snapshots store only the
entries that some permit retains.

Blocked openings with 80 permits (`OpeningBenchmark --states 50 --seed 101`; 15 states for the French grid). Times are from
one run on a busy, shared machine.

| Silent stations | 0% | 10% | 50% | 90% | 100% |
| --- | --- | --- | --- | --- | --- |
| All permits dispatched, so retention alone, of 1,000 | 14 | 14 | 14 | 14 | 14 |
| Half dispatched, so with preemption, of 1,000 | 13 | 13 | 13 | 10 | 9 |
| French grid, half dispatched, of 300 | 0 | 0 | 0 | 0 | 0 |
| Median check in the second row, ms | 0.09 | 0.8 | 3.2 | 7.9 | 7.7 |

None was undecided. These states have no holds, and no permit issued after its station fell silent.
Retention gives almost the whole gain. The time grows with the number of retained values.

A first version gave each issued permit a minimum search budget before preempting it. With 1,000 permits that retained
nothing and 90% of the stations silent, 200 openings took 131 s. All permits now share one budget, and an undecided one is
preempted.

## Operating window

- The bound on delivery was 2 s plus the age of the station's watermark, so an opening at a station that had been silent for
  an hour had a window of an hour. The station read its clock before the leader applied the watermark, so that delay plus
  drift bounds the error instead.
- A new leader restarted the window. It now credits the old term's log time up to a lower bound: an entry's time plus the
  local time since this replica applied it. A jump is never credited.
- The window is 32.7 s, not 32 s, because of the 2% allowance for station clocks. On a cluster of three replicas, an
  opening that was retried every 0.1 s passed after 32.74 s.

## Mixed versions

A 1.0.0 follower cannot apply a preemption, and its snapshots hold no retained readings. Until the format level rises, the
leader therefore retains nothing and refuses instead of preempting. The stricter rules for holds and bypasses apply at
once, and a 1.0.0 follower counts those refusals as mismatches. Making it accept them would need the text that it treats as
"undecided" in a refusal that is decided, so that was rejected.
