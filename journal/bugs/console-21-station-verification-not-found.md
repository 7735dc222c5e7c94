# console-21: A point had no record of its station's verification

- **Found by:** The model-run test of the console.
- **Symptom:** The Journal found nothing for a point that was verified with its whole station.
- **Cause:** The record named no devices.
- **Fix:** It names the listed points. A search for a point also reads its station's index rows, so it finds the records of earlier
  releases.
- **Cost:** One index row for each point and signature.
- **Test:** `JournalTest.findsTheVerificationOfAStationByItsPoints` failed without the fix, and passes with it.
- **Rerun:** The find has no script. The test repeats it on the state machine, without a browser.
