# Supply plans within capacities and ratings

**Problem.** One step of a supply plan picked up 152 loads, and nothing compared them with a source or a line. Its orders run in any sequence that their
dependencies allow, so a limit must hold in each of those, and not only in the planned one.

## Design

| Question | Choice | Rejected, untried unless it has numbers |
| --- | --- | --- |
| How is a pick-up made smaller? | Go outward from the close by protection zones, and open the breaker of each zone that does not fit | Opening every feeder first: two steps for each load, even where all fit. Cutting at station borders: the remaining area is searched again for each close |
| May a close pick up later priorities? | Yes, and the plan starts again strictly if a limit then keeps an earlier one off. Above 500 loads with ratings it starts strictly | Always strict: it delays the first priority by the openings of the others |
| What happens at a limit? | The route stays energized up to that switch, so that parallel circuits can be closed to it | Removing the route: a load that needs two lines then never gets either |
| A mark of a source | Only supply plans read it. A model update that drops its id is refused, as with a tag | Letting the rules take it as dead: an operator's statement is no isolation |

## What each change gained

Generated grids of 40 stations with `--loading`. Each plan runs through the rule with the simulator's flows, with 40 commands under way in a random interleaving.
The cells are for blackouts 1 to 12, without unknown readings, and each row adds to the previous one.

| Change | Plans that end at a refusal | Worst plan: restored loads |
| --- | --- | --- |
| A margin of 5%; steps wait for the relief of their branches, for overlapping loops, and for earlier phases; islands are joined one at a time | 8 | 18 of 161 |
| Loops overlap from 5% of the transfer instead of 20%, and in the breaker's own station | 7 | 18 of 161 |
| Joining islands shares their load anew; islands with an overload come last | 0 | all |

The last two changes were measured only together, but address different failures:

- **We took the refusals for a problem of sequence.** The load flow moves no generation when two islands are joined, and the simulator does. The planned tie carried nothing, and the real one 133%.
- **A join can poison an island.** The blackout had left lines at 218% elsewhere. Once the plan had synchronized with that island, each pick-up drew a share through them, and was refused.

On new seeds, 21 to 60:

| Event | Restored, of the loads that topology alone allows | Plans that end at a refusal |
| --- | --- | --- |
| Blackout | all 7,929 | 0 of 40 |
| Storm with damaged lines, tags, silent stations and unknown switches | 78%; the worst 8%, beside an overload that the storm left | [5 of 40](bugs/planned-step-overloads.md) |

We have no reference for how many loads the ratings allow. The planner sheds no load to relieve an overload. The longest chain of a storm at 420 stations has 250 to 400 steps, against about 93 without ratings.

## Cost

Each pick-up or connection costs the rule's check and one more solution, both over the whole grid, so the time grows with the square of its size.
On a busy machine, a storm's plan takes 4 to 6 s at 420 stations once warm. At 4,200, a first limit of 60 million closes times branches took 101 s. A third of that took 52 s, because the plan went on
energizing routes without load. Ending there too gives 31 s, for 922 of 8,566 loads, and each further plan continues.
Remembering each busbar's limiting branch, so that its other feeders need no solution, gained nothing that we could measure: four fifths of the attempts succeed.
Leaving the branches behind silent stations to the rule removed the estimates, which were 30% of the profile.
Checking a batch of steps with one solution would be the next step. It needs a bound for each subset of the batch, and the rule's bounds for unknown readings.

## Risks

**Single feeds.** Most loads depend on one transformer anyway, so a note names only a branch that has *become* the only feed. Such a branch lies on every path from a terminal of the opened switch
to a source. `FeedSearch` tests those of the shortest path, each by a search that ends at the nearest source. Tarjan's bridge search was rejected untried: it visits the whole grid twice for each preview.
`RisksTest` compares 90 successive openings with the removal of each branch.

**The overload after one further trip** needs a solution for each trip. Of 600 openings at 420 stations, 56 had one among 150 trips:

| Trips tried, by the change of their flow | 4 | 6 | 8 | 16 |
| --- | --- | --- | --- | --- |
| Found an overload | 42 | 43 | 48 | 52 |
| Found one within 5 points of the worst | 36 | 38 | 43 | 50 |

At 4,200 stations with measured flows, that search takes up to 23 ms for 16 trips, and 13 ms for 6 (250 openings of loaded switches, thread CPU time). A preview there tries 6, and then takes 9 ms
in the median and at most 19. With estimated flows, the 90th percentile of all previews is still 22 ms.
