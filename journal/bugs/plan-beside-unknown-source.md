# Two orders of a supply plan conflict beside a grid-following source whose breaker is unknown

- **Found by:** `SupplyPlanBenchmark` on the [French grid with its overlay](../grid-following.md#the-french-grid), seed 2, in the second plan.
- **Symptom:** Two orders close breakers at once, and one of them connects such a source. The other gets `UNPROVEN_ISLAND` and `PERMIT_CONFLICT`. It is a refusal, and no accident.
- **Reduction:** With an overlay written anew, French seeds 1 to 20 had no refusal, and neither had 150 generated storms with unknown farm breakers. An island that is live only through a silent station,
  with two dead feeders that each have a farm, failed in 17 of its 256 variants.
- **Cause:** In some world, the farm that the first close connects is that island's only source. `StepDependencies` did not order the closes of such an island.
- **Fix:** `FollowingSourceDependencies` orders them around each close that may connect a farm. All 256 variants pass, and `SupplyPlannerTest` has seven of those that failed.
  The original French case could not be run again.
