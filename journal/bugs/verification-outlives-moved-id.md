# An address verification passed to other equipment with its id

- **Found by:** A model's reading of the code, confirmed on a real cluster.
- **Symptom:** A model update swapped the ids of two verified breakers at a station with `requireVerified`. Both stayed verified, although
  each row still drove the previous breaker.
- **Cause:** A verification was bound only to the id and its row.
- **Fix:** From format level 4, an activation ends the verification and the signatures of each point that it removes, moves or gives another kind.
  A relayed command that still awaits such a switch no longer verifies it; no test covers that.
- **Cost:** Renaming the line, transformer, load or source of a bay counts as a move. With `requireVerified`, the bay's switches then
  refuse every command, even an opening, until they are verified anew.
- **An empty bay's id** stayed verified if it passed to another breaker of the same busbar, since that looks like the connection of the bay (`empty-bay-id`).
  From format level 5, an empty bay that gains equipment loses its verifications in both cases, and counts as moved if that equipment existed before.
  `CommissioningTest.endsTheVerificationOfAnEmptyBayWhoseIdPassesToAnotherBreaker` was an expected failure, and passes.
- **Test:** `CommissioningTest.endsTheVerificationsOfPointsThatAModelUpdateMoves` failed at level 4 without the fix, and passes with it.
- **Rerun:** The id of the breaker that had a source behind it was refused with `ADDRESS_UNVERIFIED`, and an unchanged breaker stayed verified, in one run.
