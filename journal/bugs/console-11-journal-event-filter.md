# console-11: The event filter answered "none" for existing records

- **Found by:** The model-run test of the console.
- **Symptom:** `in doubt`, as the Journal displays it, and `trip`, which is no event, both found nothing.
- **Cause:** The filter compared the text with `IN_DOUBT`, and accepted any text.
- **Fix:** The service reads spaces and hyphens as underscores. It rejects an unknown event with the list of events.
- **Cost:** A search for an unknown event gets status 400 instead of an empty page.
- **Test:** `JournalTest.readsAnEventAsItIsDisplayedAndRejectsAnUnknownOne` failed without the fix, and passes with it.
- **Rerun:** The find has no script. The test repeats it on the state machine, without a browser.
