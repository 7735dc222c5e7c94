# field-90: Through a gateway of 3.1.0, some commanded openings count as trips

- **Found by:** The model-run test of the last fixes.
- **Symptom:** It showed at RTUs that operate on the select, and at a `single_pair` with travel before the confirmation.
- **Cause:** The reports of such a gateway do not tell these openings from real trips.
  Of a pair, the first contact's event is reported as `UNCONFIRMED`, exactly as the OPEN event of a trip is. At an RTU that operates on the select,
  the report is that of any failed handshake, without the termination.
- **Fix:** None; this is the specified behavior: "A breaker's opening that the command may not have caused counts as a trip". Crediting them to the
  command would hide real trips again.
- **Cost:** The changelog tells users with such RTUs to upgrade the gateways first.
- **Test:** `MovementAttributionTest.attributesAnOpeningThroughAnOlderIec104Gateway` requires a trip for both reports, in its rows with `UNCONFIRMED` and `rejected`.
- **Rerun:** It still shows.
