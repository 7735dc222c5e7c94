# known-2: A later command made a dispatched close violate a locked rule

**Found by** the model-run reproduction of the documented limits.

**Symptom.** In four arrangements, a command finished before an earlier close, which then violated `EARTH_NOT_ISOLATED`,
`ENERGIZE_EARTHED` or `DISCONNECTOR_IN_TRAVEL`. One ended in an energized earth.

**Cause.** The table of conflicts left these gains out to save work. That is right only for an issued permit, whose dispatch checks it again.

**Fix.** For a dispatched permit, the three state rules always count. The new `Exposure` rows follow from the negative literals of their formulas:

| Rule | Opening a switch can | So the permit's side lacks |
| --- | --- | --- |
| both earth rules | separate the permit's sides, or end the evidence that one is live | a source, or a live sensor |
| `DISCONNECTOR_IN_TRAVEL` | unload the disconnector, besides removing its bypass | voltage, or both a source and a load |

Two clauses concern live sensors. "Evidently live" takes commanded devices as in each world (`Mode.UNCOMMANDED_ACTIVE`). A synchronizing
permit's `DISCONNECTOR_IN_TRAVEL` takes live sensors as unknown, and has rows that no sensor bounds.

**Cost.** `scripts/replay`, 32,407 requests. The last two rows include the fixes of core-15, known-3 and known-4, of which the last two permit more.

| Evaluator | Mean steps | Worst steps | Undecided | Permitted |
| --- | --- | --- | --- | --- |
| 3.1.0 | 1,081 | 159,711 | 0 | 22,204 |
| Without the two sensor clauses | 1,543 | 738,067 | 12 | 22,793 |
| With them | 1,543 | 739,178 | 12 | 22,793 |

The undecided requests close a switch or open a disconnector, while closes are dispatched at silent stations. None is an opening.

One run each of `bench --scenario restoration --stations 120 --update-rate 10000 --duration 120 --holds 150 --tags 200`, on four cores, had no
accident and no mismatch. Undecided refusals rose from 0 of 10,752 (3.1.0) to 20 of 11,127, and commands with `PERMIT_CONFLICT` from 83 of 6,435 to 158 of 6,433.

An opening can now wait for a dispatched close beside an unknown earth or disconnector. For a synchronizing close, that wait can be ten minutes.

**Tests.** Six cases in `AbstractRuleTest`, from `keepsADispatchedCloseFromRemovingTheIsolationOfAnEarth` on, failed before.
`ExposureRowsTest` now includes synchronizing permits, and passed with 60,000 networks: the rows cover every conflict of the oracle, and each is needed.
`EvaluatorPropertyTest.refusesWithTheCodesOfTheOracle` passed on 360,000 further cases, with 64 needless refusals. The oracle agreed with the
executable specification in Python on all of 47,112 random commands with holds and trips.

**Rerun.** The four `overtaken_close_*.py` scripts and their controls held.
