# The cost of a check in a real cluster

**Problem.** A check of the generated restoration costs about 0.25 ms in a replay. A real cluster's workers spent 1.8 to 3.6 ms on a request, and single checks took 100 to 330 ms.

**Method.** We recorded the history of a real large restoration with wind farms and a mass silence (seed 9411, 250 commands a second, on 12 cores), and replayed its 31,855 requests. The work gate has 2,700 of them as
`tenfold-cluster-silence`. For the long requests we sampled the stack at every 997th *step*, which gives an exact profile even on a busy machine, and printed each claim with its proof. Steps are exact.
The machine's load average was 40 to 110, so its times only show shares.

## Why a real check costs more

| Cause | Evidence |
| --- | --- |
| Each worker's context repeats the upkeep of the permit index, the contraction and the coloring, and runs on cold caches | The same trace took 0.3 to 0.4 ms on one context, and 1.2 ms on six in turn, with equal steps. That run was also profiled |
| The generated traces lack what operators leave behind | A command that is dispatched to a station that then falls silent stays outstanding. The real run had 112 such closes in one silent area, and each command there asked about all of them |
| With wind farms, each of those needs a proof of `UNPROVEN_ISLAND` | 3,000 to 13,000 steps each, for every command: 1.2 million in the worst request |
| Issued permits at silent stations were protected, although they can never be dispatched | Openings took 160,000 steps for one of them |

The real history has 2,562 steps a request, and the generated restoration 900.

## Changes

Only the last four change the kernel.

| Change | Its own gain, in steps unless noted |
| --- | --- |
| `ObservationSearch` refutes only the term "a grid-following source is unobserved", and all commands share that proof | Real history: mean 2,669 to 2,325; maximum 1,054,000 to 355,000 |
| A dead area's recent closings come from the list for the whole grid, if that is shorter | Blackout with wind farms: mean 23,503 to about 6,700; maximum 827,000 to 271,000. Measured with the kept search below |
| A long route is first found on the coarse graph, and then within its stations. Three searches of the whole silent area did that before | Mass silence: mean 1,852 to 1,706; routes fell from 40% of its long requests to 10% |
| All cases of a search share one exact filter for a barrier. In the view of isolation, a dead area has thousands of vertices, and the truncated filter let routes through | Hot stations with wind farms: 7 undecided to 0; mean 5,444 to 1,220; maximum 3,093,000 to 221,000 |
| A split takes the point that most forbidden paths have used, not the first. Each bay between two busbars doubled the cases | One conflict: 340,000 to 213,000 |
| Contexts share which permits have no support, and do not repeat a failed renewal | Not measured alone. One context does the same work as before |
| The search for the nodes around unobserved sources is kept while its support holds | Auto-reclose: mean 3,976 to 3,532; a claim that needs the list 7,900 to 4,400 |
| An issued permit whose own device has turned unknown is not protected, as the specification allows | Openings in the real mass silence: up to 198,000 before, 72,000 after |
| The permit index files a permit again only if a support has the changed key, not just its block, and keeps its blocks if the supports are the same | Three contexts: 13.8% of the time to 8.9% |
| A side is searched from the permit first, and the regions of `UNSYNCHRONIZED_PARALLEL`, which were the whole grid in 188 of 193 long searches, follow the proof | The 5,000 requests around the real mass silence: mean 4,166 to 3,444, measured with the longer searches that we removed |

## Result

Mean and maximum steps. The generated traces have wind farms and auto-reclose, 4,200 stations and seed 11. Seed 4417 ran only with the result, and we did not tune to it.

| Trace | Before (ffc960ef) | After (a76863f0) | Seed 4417 |
| --- | --- | --- | --- |
| Real history | 2,562; 1,231,000 | 2,066; 340,000 | |
| Restoration | 898; 25,000 | 893; 25,000 | 856; 12,000 |
| Blackout | 23,503; 827,000 | 6,649; 269,000 | 6,442; 67,000 |
| Reclosing | 3,899; 60,000 | 2,235; 52,000 | |
| Auto-reclose | 3,976; 82,000 | 3,540; 78,000 | |
| Mass silence | 1,895; 130,000 | 1,650; 58,000 | 1,719; 67,000 |
| Half silent | 1,070; 40,000 | 1,081; 40,000 | |
| Hot stations | 5,444; 3,093,000 | 1,209; 221,000 | 711; 51,000 |

No request is undecided. Of 92,946 verdicts, 7 undecided refusals became permits, one opening preempts fewer permits, and three refusals have other reason codes. Seven maxima of the work gate rose by at most 6%, and
the mean of `tenfold-blackout` by 2%.

## Roofline, and what stands in the way

A step takes 0.3 to 0.5 us on an idle core, so 25 ms are 50,000 to 80,000 steps. A check's local work is about 400 steps, as in the `routine` trace. **The limits of 25 ms and of 0.2 ms are still missed.**

1. **The restoration's mean is unchanged,** at twice the local work. Its profile is flat, with 64 kB of allocation a request, and no method above 4%. The command's own rules take 30%, and a worker checks them twice.
2. **One search of the largest silent area costs 4,500 to 8,000 steps,** and a step there about five times one on single nodes. A conflict in it needs two to five regions, and two cuts for each permit. One vertex for each cluster of silent stations would
   remove that, but needs about 80 trusted lines by our estimate, and upkeep in every context.
3. **"No bypass" cannot bound a route,** because it is stated in a smaller view. The search then splits on single switches: 115,000 to 213,000 steps for 15 conflicts of the real history.
4. **Listing the loads or sections of a large island** takes up to 357,000 steps.
5. **`StormBenchmark --trips BLACKOUT --permits 1000 --silent-percent 20`** leaves 9 of 3,433 unproven and voids 53 permits without a proof (before: 7 of 3,463, and 87). An opening there has up to 80 dispatched closes in its
   region. Each takes 7,000 to 36,000 steps under `DISCONNECTOR_IN_TRAVEL`, with cuts for each of 20 traveling disconnectors, and together they exhaust the limit. Many proofs only show that the command's own sides have no voltage on the
   permit's retained readings. One such lemma for each permit would replace them.

## A follower that expects a further preemption

Two of three large restorations on separate machines, with early forms of these changes, had an opening for which followers expected one more preempted permit than the leader had logged. Their data was not kept.
**We could not reproduce it:** 5,237 openings of two traces, verified on caches that had seen no other command, had no mismatch. Nor had 12,003 with pending commands and three contexts on the leader, even without the
change below. So no replay confirms that explanation. A replay lacks the follower's moves to earlier versions, timeouts, and reports that discard a retained reading.

By reading, it can happen without any unsound skip. A violating world is a conflict unless a lemma or a short region shows that the table does not count it, and their optional steps depend on the caches. The second check of a verification now
has 20,000 and 4,096 steps for those. One such cause remains: the support of a close's own `UNPROVEN_ISLAND` proves a narrower formula than a follower must prove without it. A mismatch now names the device and hazard of each expected preemption.

## What failed

| Attempt | Result |
| --- | --- |
| Keeping the search for unobserved nodes on its ordinary support | A support only proves that a region does not grow. A logged proof numbers the elements, so a verifier with another history would have rejected it. The support now has the exact status of each point |
| Searching an island from the claim's start, not from each recent closing | Auto-reclose: mean 3,553 to 3,711 |
| Always preferring the list for the whole grid on the contracted graph | More permits lost their support: 450 claims of the first real history became about 1,000, with the next attempt |
| Never renewing a support after one failure | That history's mean rose from 1,812 to 1,905. The context that failed now tries again |
| Remembering that `ObservationSearch` had failed for a permit | One passing command beside a farm disabled it for good: 58,000 steps instead of 21,000 |
| Searches of up to 512, 1,024 or 3,072 steps from a permit before a coarse region | At most 0.7% on the recorded trace, and 3 to 13% more with half of the stations silent |
| A shorter attempt on single nodes after an unwatchable read | 2.4% of the blackout's mean, for six trusted lines |

We had guessed that the missing supports of contracted proofs were the main cost. Checking a cached proof again takes 200 to 1,200 steps. The cost was in proofs that were searched again, and in searches of a whole silent area.

## The latitude for issued permits, reverted

69462144 stopped protecting an issued permit whose own device is unknown. The system tests, which had not run with it, then showed its price: an opening at a silent station no longer voided such a permit, so its holder was
not told who had preempted it, and the README's demo failed. That is behavior of 4.0.0, so we reverted it. The figures above include it. Without it, the real mass silence has a mean of 4,885 steps instead of 3,188, and a maximum
of 214,000 instead of 198,000; no other trace of the gate changes by over 3%. Every run that showed the extra preemption had that change, which is no proof of its cause.
