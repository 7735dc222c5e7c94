# new-21: A command energized a circuit whose release was withdrawn

- **Found by:** A model-run test of 4.0.0.
- **Symptom:** After `trips withdraw` ("conductor down"), another operator's close onto that line was dispatched without a note.
- **Cause:** Only orders and plans read withdrawals. Also, any commanded movement ended one, even an opening.
- **Fix:** The overridable rule `WITHDRAWN_CIRCUIT`, and a note for a close onto an unreleased trip. Only a commanded close or a release ends a withdrawal.
  [Closes onto a withdrawn circuit](../withdrawn-circuits.md) has the design and its cost.
- **Test:** `WithdrawnCircuitTest`, which needs the new code and so cannot run on 4.0.0. `ConsoleTest` withdraws a release, and is refused, on a real cluster.
