# api-2: One page of decisions crashed all replicas

- **Found by:** The model-run test of the API.
- **Symptom:** `decisions --limit 1000` read 700 refusals of 1.2 MB into one buffer, on every replica that the client tried.
- **Cause:** Pages were bounded by count only.
- **Fix:** `PageBudget` ends a page of decisions, movements or observations at 4 MiB. Exports use the same pages. A refusal still names
  every tag, because each is a restriction that the operator must see.
- **Cost:** Each record of a page is encoded twice.
- **Test:** `PageBudgetTest` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
