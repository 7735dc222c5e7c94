# api-3: A viewer's schedules blocked all workers and filled the heap

- **Found by:** The model-run test of the API.
- **Symptom:** Six CSV files with a million empty columns blocked `/metrics`; about 1,100 bodies crashed the replica.
- **Cause:** Columns were looked up linearly, the queue had no limit for each user, and a complete body left the upload quota.
- **Fix:** Columns are in a map. `UploadParser` gives a user one worker and 256 waiting bodies, and skips closed requests. A body is charged
  until its answer.
- **Cost:** One user's uploads are parsed in sequence.
- **Test:** `UploadParserTest`, like `RequestQuotaTest.chargesABodyUntilItsRequestIsAnswered`, failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
