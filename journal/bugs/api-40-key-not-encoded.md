# api-40: The client cut a key off at `#`

- **Found by:** The model-run test of the clients.
- **Symptom:** `tags join --request-id WO#2` was a replay of `WO#1`, and the tag was lost.
- **Cause:** The fix of api-8 put keys of users into a query that had held only UUIDs.
- **Fix:** The key is percent-encoded.
- **Cost:** None.
- **Test:** `ClientFailoverTest.sendsAKeyWithReservedCharactersUnchanged` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
