# large-grid-late-answers: Late and failed answers at 4,200 stations (open)

- **Symptom:** With three replicas and their load on one machine of 32 cores, the slowest answer took up to 273 ms in a restoration, 596 in the first burst of load shedding, and 856 in a mass silence.
  A mixed burst failed 3,239 of its 6,000 requests, and 296 of the operators' ([measurements](../concurrent-checks.md#measurements)). A [model activation](../model-chunks.md#measurements) cost up to 710 ms.
  A takeover under load, and elections without a fault, [fail requests too](../time-breakdown.md#after-the-concurrent-checks); the takeover was [traced](../takeover-under-load.md).
  [Later](../replica-cpu-time.md#in-a-cluster), load shedding took at most 50 ms in one run.
  On separate hosts, [the release](../reserve-capacity.md#the-releases-figures) failed no operator's request through 18 leader faults; their slowest answers took 124 to 750 ms.
- **The release, on one machine:** [Two of three restorations failed requests](../time-breakdown.md#large-size), and 57% failed with loading. Mixed bursts are late or fail at the [standard size](../time-breakdown.md#standard-size) too.
- **A regression:** Large reclosing [got worse](../time-breakdown.md#old-ffc960ef-against-new-b4de9887) between ffc960ef and b4de9887, when checks [took 18% more steps](../silent-areas.md#the-regression-of-reclosing) on that saturated machine. They now take fewer than before; the case has not been timed since. Those runs, and the last ones on separate machines, had a [latitude](../cluster-checks.md#the-latitude-for-issued-permits-reverted) that was then reverted.
- **Causes:** Single long checks, and the mean cost of a check; see [what stands in the way](../concurrent-checks.md#what-stands-in-the-way). [An activation](../thread-priorities.md#measurements) has since cost 71 to 250 ms.
- **No expected-to-fail test:** These are times on a large, idle machine, and CI has no timed tests. `scripts/hard-traffic large` measures them, and `WorkGateTest` limits the steps of recorded requests.
