# field-90: Through a gateway of 3.1.0, some commanded openings count as trips

- **Found by:** The model-run test of the last fixes.
- **Symptom:** It showed at RTUs that operate on the select, and at a `single_pair` with travel before the confirmation.
- **Cause:** The reports of such a gateway do not tell these openings from real trips.
- **Fix:** None. Crediting them to the command would hide real trips again.
- **Cost:** The changelog tells users with such RTUs to upgrade the gateways first.
- **Test:** None; the case needs a process of 3.1.0.
- **Rerun:** It still shows.
