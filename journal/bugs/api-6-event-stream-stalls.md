# api-6: The event stream stalled on a partitioned replica

- **Found by:** The model-run test of the API.
- **Symptom:** `interlock events` delivered none of 60 decisions, without a message.
- **Cause:** The client ignored missing heartbeats.
- **Fix:** `BodyCopier` fails a stream after 3 s without data, not counting the listener's time, and the follower resumes.
- **Cost:** A long loss of the quorum now ends the stream with status 503, as an outage did.
- **Test:** `ClientFailoverTest.resumesASilentEventStream` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
