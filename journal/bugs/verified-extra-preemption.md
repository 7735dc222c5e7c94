# verified-extra-preemption: A follower expects an opening to preempt one more permit (open)

- **Symptom:** In two of three large restorations on separate machines, followers reported a mismatch for a dispatched opening: they expected it to void one more issued permit. Once two openings missed the same permit just after a
  takeover, and once both followers agreed. The histories were not kept. All three openings had no affected section, which suggests silent stations. The dispatch of that permit would have been checked again.
- **Cause:** Not traced. Both runs used drafts of the searches that never reached the main branch, and it has not recurred since.
- **No expected-to-fail test:** It was not reproduced, in [replays](../cluster-checks.md#a-follower-that-expects-a-further-preemption) or in the comparisons below.

## By reading

A model that wrote none of the code read the permit index, the supports, the regions, pending commands and the validation of a concurrent check. It found no unsound skip.

| Question | Answer |
| --- | --- |
| Can a change miss the index? | Each setter and `moveToNetwork` log the key, also for retained readings and phases. A device that awaits its update counts as unproven in every group |
| Can its cached rows belong to another device? | They depend only on the kind, action, phase and synchronization, which are their key |
| Can a support prove another formula? | Only that of a close's own `UNPROVEN_ISLAND`, which is the exact rule. Without it, a replica must prove a wider one |
| Can pending commands differ? | The entry lists them. A pending dispatch hides its issued permit, but on every replica |

So two sound checks can differ only where a violating world exists that the table of conflicts does not count, or in that one rule. Whether such a permit is excluded depends on optional searches:

1. **The drafts shared 3,072 steps among all permits of a check** for showing that a permit is too far away. Which permits used them depended on the cached supports, and they ran out in about 5% of the openings of a mass silence on 300 stations.
   This is the likeliest cause. That code was dropped, and since a76863f0 a verification has 4,096 steps for each permit.
2. **A region is reused for a narrower one,** and the order of the searches depends on which groups have unproven permits. This remains. It makes a follower's region larger, never the leader's too small.

## By comparison

Three replicas with separate caches and three contexts each took turns as the leader. They jumped between versions, abandoned checks at random steps, and skipped verifications. `ReplicaAgreementTest` is the small form; the drivers are not in the repository.
They call the evaluator, so a pending command is only a permit that comes and goes, and no two threads run at once.

| Networks | Build | Permitted openings | With a preemption | Mismatches |
| --- | --- | --- | --- | --- |
| Random, up to 42 nodes. The oracle judged 86,062, and found no missed conflict | 4df17610 | 99,102 | 2,182 | 0 |
| Generated, 20 and 100 stations, with silent stations, trips, holds and up to 800 permits | 4df17610 | 342,745 | 4,271 | 0 |
| 200 stations, with a mass silence, overridden permits and synchronizing closes | 4df17610 | 45,678 | 541 | 0 |
| 150 to 1,500 stations, with a mass silence | The second draft | 256,694 | 2,916 | 0 |
| 30 stations, with a mass silence. One follower searched only single nodes | 46f0424e | 51,105 | 529 | 0 |

Two mutants of the index, one that ignores changes and one that ignores the commanded device, gave 23 and 86 missed conflicts and 18 and 7 mismatches in 600 small networks.

**A wrong guess.** An instrumented draft showed ten permits that only those shared steps excluded. A second run, which counted only complete checks of the leader, showed none, so the ten were probably abandoned checks, which prove nothing. The first cause is unconfirmed.
