# BRANCH_OVERLOAD permits some commands that overload a line

- **Found by:** a fuzzer outside the repository. It requests random commands on meshed grids of 3 to 6 stations, executes the permits in a random order,
  and solves each state with the generator's load flow. It counts a movement that takes a line from within its rating to over 110%, unless a note said that loading was not checked.
- **Symptom:** on 24b012eb, with 250 seeds that no fix had seen:

  | Case | Movements | Misses | Highest loading |
  | --- | --- | --- | --- |
  | Up to 3 permits, beside 9 unrelated ones | 10,880 | 0 | |
  | Stations with different lags, and switches in travel | 10,853 | 0 | |
  | A silent station whose switches move, one permit at a time | 9,896 | 0 | |
  | The same with up to 3 permits | 9,397 | 7 | 200% |
  | Up to 7 permits | 10,275 | 4 | 142% |
  | Different lags, and 100 ms between steps | 10,823 | 2 | 114% |

  On d94ff3b4, with 250 further seeds, the six cases had 8, 1, 0, 3, 2 and 0 misses. The first case also has 8 on the earlier seeds, so that is a regression.
- **Causes:** `OverloadCheck` solves the case in which unknown switches are open only without permits. 2fca9115 added them to a hidden pick-up.
  `PermitSubsets` solves a bounded number of combinations.
- **Fixed:** From db80d50c on, with over eight outstanding permits, an opening that only de-energized equipment was checked without any permit, although a permitted close could supply that equipment.
  A nearby close now ends that shortcut, and the first case has no miss in 10,880 movements again.
- **Tried:** Solving the case with open unknown switches beside all permits too. The fourth case kept its 4 misses on the earlier seeds: the worst world opens only some of those switches.
- **Open:** `BranchOverloadTest.combinesUnknownSwitchesWithPermits` is the expected failure.
