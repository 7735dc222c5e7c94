# proxy-15: The select of a delayed execute kept its outdated time tag

- **Found by:** The model-run test of the proxy.
- **Symptom:** An execute was delayed by 1.3 s. The RTU discarded the 13 s old select, and the opening was lost.
- **Cause:** `ExecutedCommands.createSelectFrame` compared the absolute difference of the two frames' ages.
- **Fix:** The select keeps its time tag only if it was itself the more outdated frame.
- **Cost:** None.
- **Test:** `ProxyRequestMatchingTest.selectGetsTheTimeTagOfADelayedExecute` failed without the fix and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
