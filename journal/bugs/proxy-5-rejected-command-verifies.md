# proxy-5: A rejected shadow command verified a point

- **Found by:** The model-run test of the proxy.
- **Symptom:** A trip 5 s after it verified a wrong row, and raised no alarm.
- **Cause:** Only the sending of a relayed execute was reported.
- **Fix:** `RelayReporter` also reports the responses. Only a positive confirmation lets a command verify, and a rejected or aborted one
  explains no movement.
- **Cost:** A gateway message and a snapshot field at format level 4. There, a 3.1.0 gateway verifies nothing by commands.
- **Test:** `ShadowVerificationTest` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
