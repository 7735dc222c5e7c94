# Silent areas, idle disconnectors and retained readings

**Problem.** At 4,200 stations, single checks took 150 to 470 ms, and large reclosing had [regressed](bugs/large-grid-late-answers.md). [The previous page](cluster-checks.md) lists the suspected causes.

**Method.** We recorded the histories of real clusters (`scripts/hard-traffic large CASE --directory`, 200 to 350 commands a second on 12 cores): reclosing with seed 6207, a mass silence with 7311, and a mixed burst with 7312.
The mass silence of the previous page is the *old history*. We repeated the leader's checks beside their logged pending commands, sampled the stack every 499 steps, and printed the claims of the longest requests.
Steps are exact. The machine's load average was 60 to 170, so we report no times from it.

## The regression of reclosing

2,500 requests of that history are in the work gate as `tenfold-cluster-reclosing`. Their mean is 2,659 steps with the searches of ffc960ef, and 3,145 with those of b4de9887. That is 18% more work on a machine that this case saturates.

The list of the grid's traveling disconnectors took 37% of all steps. It searches around each of them, so it cost 10,000 steps at half of the full load, and grows with the load. A check built it for its own rules, again for
the renewal of a support, and again for its conflicts. Since 56a8eab9, each claim in a dead area with over 16 elements asks for it. At that load no request was undecided, so the history does not explain the 124 to 152 of the full load.

## Changes

| Change | Its own gain, in steps |
| --- | --- |
| The searches around a traveling disconnector are kept while each status that they read is unchanged | Reclosing: mean 4,097 to 2,639; maximum 89,000 to 61,000 |
| Neighboring silent stations are one vertex (`SilentAreas`) | 2,000 requests of the old history: mean 7,530 to 6,470. The regions of one opening: 32,000 to 15,000 |
| A cut on the contracted graph first looks for a path to its barrier, and a proof lists a path between vertices. On retained readings, a silent area is certain but not contracted, and both flooded it | The same requests: mean 6,470 to 5,032. One conflict, which each opening in that area repeated: 141,000 to 9,000 |
| The limits for listing a region and for testing tripped switches grow together | Two requests spent 240,000 steps on a note. The worst request of `tenfold-blackout` rose from 33,000 to 53,000 |
| After 10,000 steps, the regions of a conflict are also searched on the permit's own readings | One opening of the storm below: 914,000 and undecided, to 21,000 |

The kernel grew from 5,587 to 5,765 lines, of which the areas are about 110. We found nothing to delete for them: the prover's routes still need a vertex for each station, and so do some cuts.

**Verdicts.** In replays of 27 traces, no outcome or preemption changed. Seven refusals by a locked rule gained a further reason, whose short search now ends in time.

Two smaller changes followed.

| Change | Its own gain, in steps |
| --- | --- |
| A follower ends the check of a locked refusal at its first locked violation, if the logged refusal has that reason. One such reason in common was already enough for agreement | Verifying 4,500 decisions of the reclosing: mean 1,689 to 1,475; refused closes 6,021 to 3,575 |
| After a read that no support can express, a cut gets 64 steps on single nodes instead of 512 | `tenfold-cluster-reclosing`: mean 2,233 to 2,161 |

## Result

| Mean; maximum steps | 4df17610 | Now |
| --- | --- | --- |
| `tenfold-cluster-reclosing` (b4de9887 in the first column) | 3,145; 99,000 | 2,161; 91,000 |
| `tenfold-cluster-silence` | 4,885; 214,000 | 3,229; 187,000 |
| `tenfold-restoration` | 815; 21,000 | 807; 10,000 |
| `tenfold-blackout` | 2,041; 33,000 | 2,040; **51,000** |
| `tenfold` | 1,180; 19,000 | 1,109; **27,000** |

**These changes were not timed in a cluster on an idle machine,** so it is open whether large reclosing has regained its latency, and has no undecided refusals.
No other figure of the gate rose by over 6%. The longest check in the new mass silence, which we did not tune to, has 61,000 steps.

| `StormBenchmark --trips BLACKOUT --permits 1000 --silent-percent 20` | Before: seed 1; seed 2 | Now |
| --- | --- | --- |
| Undecided refusals, of about 3,400 and 3,100 | 7; 8 | 3; 5 |
| Permits voided without a proof | 88; 65 | 1; 3 |

We did not tune to seed 2.

## Can a follower verify for much less?

It already takes the proofs of a command's own rules from the log. In the reclosing, 38% of its time goes to conflicts: 18 to the permit index, and the rest to regions and to proofs for single permits. Refusals take 31%.

| Option | Why not |
| --- | --- |
| Log the proofs of conflicts | Checking a cut is the same search as finding it, and regions and the index have no proof to log. Searches for lemmas and permits are about a tenth of a follower's time. An entry would also grow with the permits near it |
| Log the witness of a refusal | It would spare the rules before the violated one, about 15%, but needs a new field in each refusal |
| Let each follower verify half of the decisions | It halves the checks, but not the upkeep of the indexes. A decision would have one verifier, and none while that is down |

## What failed

| Attempt | Result |
| --- | --- |
| A direct search for a loop that replaces a bypass, with a kernel step that refutes one (b117db3d) | It ended the enumeration of all bays between two busbars, and cut one real request from 187,000 steps to 105,000. But the storm kept its undecided refusals, and so did the mixed burst. It needed 57 trusted lines |
| Counting four evaluations of a formula's node as one step, which is closer to their time (in the same commit) | It decided no further request |
| Ending the renewal of a support at a list that no support can express | 1% of the mean |
| 512 steps on the exact contraction before the areas | The mean of blackouts rose by 10%, because each long cut started again. It now gets 32 |

## What stands in the way

**The limits of 25 ms and of a mean of 0.2 ms are still missed.** A step takes 0.3 to 0.8 us at this size, so 25 ms are 30,000 to 80,000 steps.

1. **`DISCONNECTOR_IN_TRAVEL` beside a dispatched close at a silent station.** Each of about 40 unknown disconnectors has its own frames, so no case shares a refutation with another. One request of the mixed burst's 11,579 is undecided
   for that. With the reverted step and no limit, its two proofs had 4,943 and 6,698 steps, and took 5.9 million steps to find and check.
2. **Paths that must be disjoint in two modes,** as for an earthed side that is not evidently live. Each split on a collision moves it one station further.
3. **A close onto a large dead area** takes 50,000 to 90,000 steps, without a dominant part: six cuts for each proof of `ENERGIZE_EARTHED`, 14,000 steps for the regions, and 250 obligations.
4. **The mean has a flat profile.** In the leader's reclosing, the command's own rules take 38%, the permit index 16%, regions 8%, other conflicts 6%, and the note on trips 12%. No method has over 4%.
