# BRANCH_OVERLOAD refuses a step of a supply plan

- **Found by:** running the plans of storms 21 to 60 on a generated grid of 40 stations with ratings. Seeds 25, 30, 31, 40 and 45 end at a refusal. None of the 60 blackouts without unknown readings does.
- **Symptom:** The rule refuses a close that the plan checked, three times only by its bound for an unknown switch. It is a refusal, and no accident.
- **Probable cause:** The study takes an unknown switch as closed, and sees neither the loads nor the sources of a silent station. The field's flows then differ from the planned ones.
- **Tried:** Keeping the sequence of all steps that change a branch above 80%. The same five storms failed, and the longest chain grew from 86 to 93 steps.
- **Open:** `SupplyRatingsTest` has seed 31 as an expected failure.
