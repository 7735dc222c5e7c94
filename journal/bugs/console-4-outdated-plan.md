# console-4: A plan stayed on screen as current

- **Found by:** The model-run test of the console.
- **Symptom:** "The goal is already reached" and SAFE remained after other operators had switched or added a hold.
- **Cause:** Study pages subscribed to no events.
- **Fix:** Plans, reversals and schedule checks show their time, and turn gray and OUTDATED at any movement, permit, tag, applied change or
  change of the overview. They are computed after the stream has opened, so that no change is missed.
- **Cost:** On a busy grid a result is marked soon, because any change counts, also a distant one.
- **Test:** `OutdatedOrderCases.marksAPlanAfterANewTagOrAMovement` failed without the fix, and passes with it.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
