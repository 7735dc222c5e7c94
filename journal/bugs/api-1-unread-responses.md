# api-1: Unread small responses crashed replicas

- **Found by:** The model-run test of the API.
- **Symptom:** Sixteen HTTP/2 connections without a token exhausted the heap.
- **Cause:** Errors and responses up to 16 KiB were neither counted nor timed out, nor were the requests that their streams kept.
- **Fix:** `RequestQuota` charges each request until its stream closes, with separate pools for users, anonymous clients and rejections. A
  429 needs memory too, so the connection is closed when those pile up. Vert.x's source showed that `reset` does nothing for an ended HTTP/1
  response, so the timeout now closes the socket.
- **Cost:** A timer and two synchronized map updates for each request.
- **Test:** Four cases of `RequestQuotaTest` failed without the fix, and pass with it. No test waits for the 30 s timeout.
- **Rerun:** The case and its control held on a real cluster, in one run each.
