# `plan reverse` removed the earths beside a portable earth

- **Found by:** The model-run test of orders and plans.
- **Symptom:** `plan reverse` removed the earths beside a portable earth.
- **Cause:** It recognized a tag only by the reason `TAGGED`.
- **Fix:** No plan removes an earth from a tagged section, and a portable earth that refuses a step prevents a reversal.
- **Cost:** None known.
- **Test:** `PlanRestrictionTest.removesNoEarthBesideAPortableEarth` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
