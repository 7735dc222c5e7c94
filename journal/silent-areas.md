# Silent areas, idle disconnectors and retained readings

**Problem.** At 4,200 stations, single checks took 150 to 470 ms, and large reclosing had [regressed](bugs/large-grid-late-answers.md). [The previous page](cluster-checks.md) lists the suspected causes.

**Method.** We recorded the histories of real clusters (`scripts/hard-traffic large CASE --directory`, 200 to 350 commands a second on 12 cores): reclosing with seed 6207, a mass silence with 7311, and a mixed burst with 7312.
The mass silence of the previous page is the *old history*. We repeated the leader's checks beside their logged pending commands, sampled the stack every 499 steps, and printed the claims of the longest requests.
Steps are exact. The machine's load average was 60 to 170, so we report no times from it.

## The regression of reclosing

2,500 requests of that history are in the work gate as `tenfold-cluster-reclosing`. Their mean is 2,659 steps with the searches of ffc960ef, and 3,145 with those of b4de9887. That is 18% more work on a machine that this case saturates.

The list of the grid's traveling disconnectors took 39% of all steps. It searches around each of them, so it cost 10,000 steps at half of the full load, and grows with the load. A check built it for its own rules, again for
the renewal of a support, and again for its conflicts. Since 56a8eab9, each claim in a dead area with over 16 elements asks for it.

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
