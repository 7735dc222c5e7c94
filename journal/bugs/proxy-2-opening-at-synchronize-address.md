# proxy-2: An opening at the synchronize address was never executed

- **Found by:** The model-run test of the proxy.
- **Symptom:** Both frames were confirmed, but the breaker stayed closed and the permit ended IN_DOUBT.
- **Cause:** `SwitchOperation` expected responses at the address that the permit's `synchronize` implies, but the SCADA's frames went to the
  other one.
- **Fix:** It takes the address from the SCADA's frames.
- **Cost:** None.
- **Test:** `ProxyRequestMatchingTest.unsynchronizedCommandRunsAtTheSynchronizeAddress` failed without the fix and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
