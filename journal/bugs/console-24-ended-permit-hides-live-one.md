# console-24: An ended permit hid the outstanding one

- **Found by:** The model-run test of the console.
- **Symptom:** The panel kept "Permit CANCELLED" although the user held a new permit, and an undated COMPLETED after a reclose.
- **Cause:** It looked for the user's permit only while it had none.
- **Fix:** It also looks after its permit has ended, and shows when that was requested.
- **Cost:** One more request a second while an ended permit is shown.
- **Test:** `RequestOutcomeCases.replacesAnEndedPermitWithTheOutstandingOne` failed without the fix, and passes with it.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
