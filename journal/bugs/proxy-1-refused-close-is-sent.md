# proxy-1: A refused close reached the RTU in place of the permitted one

- **Found by:** The model-run test of the proxy.
- **Symptom:** A SCADA sent a plain and a synchronized close of one tie back to back. The RTU got only the refused plain one.
- **Cause:** `ExecutedCommands` kept the first frames for each device, action and deadline, even after a refusal. Executes of one
  millisecond, or of one gateway pause, had the same deadline.
- **Fix:** Executes of one device and action get distinct deadlines, which are only ever shortened. A logged refusal removes its frames. An
  unlogged rejection does not, because an earlier leader may have dispatched the request. A synchronized close never takes frames at the
  command address.
- **Cost:** 1 ms of the delivery window for each colliding execute.
- **Second fix:** An API command with the device, action and exact deadline of an undecided execute was still sent with that execute's
  frames, and confirmed it. From format level 4 a delivery says whether it comes from the API.
  `ProxyRequestMatchingTest.commandOfTheApiNeverTakesTheFramesOfAnExecute` failed without that and passes with it.
- **Test:** `ProxyRequestMatchingTest.outstationGetsTheDispatchedExecuteInsteadOfARefusedOne` failed without the fix and passes with it.
  `ExecutedCommandsTest` covers the two addresses.
- **Rerun:** The case and its control held on a real cluster, in one run each.
