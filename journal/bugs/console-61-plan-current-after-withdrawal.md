# console-61: A plan stayed current after a withdrawal

- **Found by:** The model-run test of the fixes of the console.
- **Symptom:** It was not marked OUTDATED.
- **Cause:** Releases had no event.
- **Fix:** They are notices. A new event type was rejected, because an older replica would refuse the subscription.
- **Cost:** Subscribers of `notice` get one more kind of resource.
- **Test:** `OutdatedOrderCases.marksAPlanAfterTheWithdrawalOfARelease` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
