# Known bugs 14 and 30: Undecided refusals

**Found by** the work gate after the fix of [known-2](known-2-overtaken-close.md), and by `EvaluatorPropertyTest`. **Partly fixed.**

**Symptom.** 12 of 32,407 recorded requests were refused as undecided.

**Cause.** A command's region was searched for only 512 steps. Beside a larger silent area, each dispatched close in the grid needed a proof. At a silent
station, that proof has cases for every unknown switch, and a few of them exhaust the limit.

**Fix.** If the conflict of a state rule needs more than 8,000 steps, and none of its regions was bounded, the kernel searches those regions for up to 16,384 steps.
All permits share the result. Seven of the 12 commands are now permitted.

| `bench --scenario restoration --warm-up 10 --duration 35`, seeds 9301 to 9303, 16 cores | Undecided, of about 3,100 | Slowest answer, ms |
| --- | --- | --- |
| 3.1.0 | 0, 0, 0 | 21, 28, 88 |
| a99712af | 1, 1, 12 | 89, 114, 179 |
| cc34ee5e | 0, 2, 0 | 34, 170, 52 |

**Failed attempt.** A limit of 40,000 for every region permitted the same seven, and raised the mean work of the five traces by a factor of 1.3 to 10.

**Cost.** The worst recorded request rose from 739,178 to 830,175 steps, and the mean of `mostly-silent-crowded` from 2,066 to 2,187. The means of the four
other traces with silent stations fell by 9 to 21%.

**Tests.** `SilentAreaTest.excludesOnlyTheDispatchedCloseOutsideTheArea` fails without the longer search. `WorkGateTest` holds the permitted counts.

## An undecided overridable rule refused an opening

**Symptom.** At a lowered work limit, `LOAD_INTERRUPTION` or `NETWORK_SPLIT` refused an opening as undecided, where the specification has a note. No recorded request shows it.

**Cause.** The kernel took every rule without a proof as violated.

**Fix.** If the prover reports a work limit for an overridable opening rule, the kernel evaluates the formula itself on the certain and the possible graph (`PlainBounds`).

| Result | Verdict |
| --- | --- |
| False in every world | The rule passes |
| True with the permitted devices all open, or all closed | Refused as before |
| Otherwise, and an unknown point lies in the uncertain region of an atom | A note |
| Otherwise | Refused as before |

The logged proof of such a rule is empty, and a follower accepts only a rule with that mark. `DecisionVerifier` treats the note like an undecided reason when it compares refusals.

**Failed attempt.** The bounds over all subsets of the permits alone turned a real violation into a note in seed 310 of `EvaluatorPropertyTest`, and still refused
an opening that they refuted, because no unknown reading was involved in that rule.

**Cost.** At a work limit, an opening is now permitted with a note even if it violates the rule for a mixed subset of the permits, which the specification allows.
Such a rule costs up to eight graph searches for each atom; that was not timed. The format of proofs is unchanged.

**Tests.** `SilentAreaTest` (the two `permits...` tests fail without the fix, and five cases keep their refusal), `LogValidityTest.acceptsARefusalWhoseSearchLeftAnOpeningRuleAsANote`.
`EvaluatorPropertyTest.staysSoundAtEveryWorkLimit` now accepts the note in place of the reason, if a reading is unknown. There is no case on real processes, because no setting lowers the limit.

## The verdict depended on earlier requests (known bug 30)

**Symptom.** On 2 of 200,000 seeds, a conflict under `DISCONNECTOR_IN_TRAVEL` reached its limit unless a cache saved work.

| Seed | Cause | Fix |
| --- | --- | --- |
| 69,729 | A cached support proved a permit at a silent device, for which the prover searches no proof of its own. Without it, a safe close was refused. | Before an undecided conflict counts, that search gets its 20,000 steps. |
| 62,594 | A conflict got a quarter of the remaining steps, which depend on the cached proofs of other conflicts. | It gets a quarter of the whole limit, and at most half of the remaining steps. |

**Cost.** The worst request of `restoration` rose from 342,751 to 417,660 steps, and that of `mostly-silent-crowded` from 721,305 to 729,026. Their means rose by about 1%.
The worst of `french-like` fell from 830,175 to 806,182. The six other traces, and all permitted and undecided counts, are unchanged.

**Tests.** Both seeds are in `EvaluatorPropertyTest.returnsTheSameVerdictFromAStateWithoutHistory`. Of 40,000 further seeds, two failed for [another cause](permit-rows-ignore-synchro-check.md).

## Still open

- **Undecided refusals remain in one benchmark,** with 1,000 permits on 420 stations while the breakers of a blackout may reclose ([figures and causes](../silent-areas.md#result)). It has no test: that
  benchmark needs about 30 s, and no generated trace has such a request. The request of the earlier test is decided now, and is in the work gate as `tenfold-distant-conflict`.
- **At a work limit, the verdict can still depend on earlier requests** (known bug 30). A cached proof costs one check, so it decides a claim whose search would reach the limit.
  Whether that search would is known only after running it. So equal verdicts need either no cache, or a prover that decides every claim within the limit.
  At a limit of 256 steps, 88 of 1,200 verdicts differ (`EvaluatorPropertyTest.leavesAClaimUndecidedDependingOnEarlierRequests`). At the real limit, no such case is known.
