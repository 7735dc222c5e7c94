# core-104: Overload permitted an opening without an override

**Since 5.0.0,** [concurrent checks](../concurrent-checks.md) replace `HintedSolver` and the last attempt of 40,000 steps. A search that a timeout ends still gives no note.

**Found by** the model-run test of the core. No release has the bug.

**Symptom.** With 40 clients on a feeder of 38,000 breakers, 32 of 371 openings were permitted with a note, although `LOAD_INTERRUPTION` refuses them on an idle cluster.

**Cause.** [An undecided opening rule becomes a note](known-bug-14-undecided-refusals.md#an-undecided-overridable-rule-refused-an-opening) at the work limit. After a request's timeout of 150 ms,
its last attempt has only 40,000 steps, and the prover reported their end as that limit.

**Fix.** `HintedSolver` marks such a result as interrupted. The kernel then lifts the rule only if the plain bounds refute it.

**Cost.** Under overload, such an opening is refused as undecided, as in 3.1.0, and must be sent again.

**Test.** `SilentAreaTest.refusesAnOpeningWhoseSearchATimeoutShortens` fails without the fix.

**Rerun.** None of 123 openings was permitted, and 33 were refused as undecided. The control holds.

**A similar lead was refuted.** `ProofSearch.selectUnknownValues` ignores whether a timeout ended `proveForClosedDevices`. But it then returns the witness that it already has, and the kernel lifts only a rule
whose result is undecided. We checked an opening that violates `BYPASS_REMOVAL`, the only rule with such a selection, in last attempts of 0 to 1,000 steps. That search ended undecided in 449 of them, and none gave a permit.
