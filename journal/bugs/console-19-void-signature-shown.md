# console-19: A void signature was shown as current

- **Found by:** The model-run test of the console.
- **Symptom:** The signature of a user who had become a viewer stayed listed, and vanished at the next one without a reason.
- **Cause:** Only the decision of the next signature checked the earlier signer's authority.
- **Fix:** Reads move such a signer from `signedBy` to `voidSignedBy`, and do not count the point as signed. The next signature's reply and
  journal record name the void one.
- **Cost:** A new field at format level 4. The `signedCount` of a `commissioning` event still includes void signatures.
- **Test:** `JournalTest.recordsThatASignatureWasVoid` and `PilotConsoleTest` failed without the fix, and pass with it.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
