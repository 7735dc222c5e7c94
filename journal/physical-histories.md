# Checking the table of conflicts physically

Release 3.0.0 counts far fewer conflicts than 2.0.0. The oracle defines the same table, so agreement with it cannot show that the
table is enough.

## Options

| Option | Verdict |
| --- | --- |
| Compare with the former, wider conflicts | Says only that the two differ. |
| Count the simulator's accidents in cluster runs | One order of movements for each run, and few commands that are near each other. |
| Seeded histories on small networks, judged on true positions | Chosen: `PhysicalHistoryTest`. |

A history has 150 events on 4 to 14 nodes: requests, dispatches, travel, late reports, silence and return, local operations and holds.
`OraclePhysics` knows no readings, permits or rules. After each dispatch and each new hold, every dispatched command is judged after every
subset of the others. That covers every order and overlapping travel at 2^k k checks instead of k!. The history omits section
versions, so the check at dispatch must be safe alone.

Not modeled, because the documentation states them as limits: trips during a command, commands past their operating window,
unreported travel of a stuck disconnector, and unmodeled sources.

## Results

| Decider | Histories | Dispatches beside another command | Accidents |
| --- | --- | --- | --- |
| Oracle, with no conflict beyond the table | 400,000 | 2,857,048 | 0 |
| Evaluator | 400,000 | 2,856,999 | 0 |

| Planted defect, 1,500 histories each | Accidents |
| --- | --- |
| Closes ignore conflicts | 48, of 3 kinds |
| Opens ignore conflicts | 94, of 4 kinds |
| No check at dispatch | 123, of 7 kinds |
| A dispatched command is forgotten | 670, of all 8 kinds |

The controls were counted with the conflicts of 2.0.0 and the first form of the exception below.

An opening may load a stuck disconnector or unearth a held section if a reading was unknown at its check. At first the test excused
that in every history with silence, and in no other. Seed 228845 then failed without silence: the deciding reading was a second
disconnector in travel, which is that documented case. The exception now applies only to an opening that was checked while a reading was
unknown, which is narrower in most histories.

## The oracle

A differential run compared the oracle with an independent executable specification in Python: 231,504 commands and 552,441 pairs of a
command and a permit, with 30,132 blocking and 1,407 preempted permits. None differed. Networks with a shunt were compared without
`LOAD_INTERRUPTION`, and 8,496 commands in which that rule was also locked were skipped.

A second run, with another generator, compared a command's own rules and its whole verdict in 300,000 cases on 4 to 11 nodes, half
of them with every rule locked. None differed. Each rule was violated at least 147 times, and a hold refused 1,553 openings of load-breaking devices.
The specification has no portable earths.

`EvaluatorPropertyTest` demands every conflict of the table, and counts each difference that is allowed.
