# Two orders of a supply plan conflict beside a grid-following source whose breaker is unknown

- **Found by:** `SupplyPlanBenchmark` on the [French grid with its overlay](../grid-following.md#the-french-grid), seed 2, in the second plan.
- **Symptom:** Two orders close breakers at once, and one of them connects such a source. The other gets `UNPROVEN_ISLAND` and `PERMIT_CONFLICT`. It is a refusal, and no accident.
- **Probable cause:** The island's supply is uncertain, and a sensor observes the source only 3 s after the close. `StepDependencies` does not order the closes of such an island.
- **Open:** No fix was tried. There is no test, because the French model is not distributed, and the case has not been reduced.
