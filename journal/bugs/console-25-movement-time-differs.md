# console-25: History and the Journal gave one movement two times

- **Found by:** The model-run test of the console.
- **Symptom:** After 39 quick movements, the times of the last one differed by 5 s.
- **Cause:** The rate limit archives it in a later entry, and the journal gave the entry's time.
- **Fix:** The record has the movement's time. The index is in the order of entries, so a search by time reads the movements of 30 s beyond
  its end.
- **Cost:** Such a record can be out of time order. An entry that is over 30 s late, as after an outage, keeps its own time, and states the
  movement's in its text.
- **Test:** `JournalTest.recordsADelayedMovementAtItsOwnTime` failed without the fix, and passes with it.
- **Rerun:** The find has no script. The test repeats it on the state machine, without a browser.
