# proxy-17: One signature destroyed the earlier verification

- **Found by:** The model-run test of the proxy.
- **Symptom:** One operator signed a station during a false `WRONG_DEVICE_MOVED`. The alarm ended, but the switch stayed
  `ADDRESS_UNVERIFIED`.
- **Cause:** The single signature replaced the verified attestation.
- **Fix:** It is stored beside that one, as `pendingSigners`. A second signature completes it, and a new suspicion discards it.
- **Cost:** One new snapshot component at format level 4.
- **Test:** `CommissioningTest.singleSignatureOfASuspectedPointKeepsItsEarlierVerification` failed without the fix and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
