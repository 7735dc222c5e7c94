# console-23: Notices were lost, or never sent

- **Found by:** The model-run test of the console.
- **Symptom:** A reload removed the notices, and a stop of one's order gave none on other pages.
- **Cause:** Notices were only in memory, and the stop was no `notice` event.
- **Fix:** The notices and the stream's position are in the tab's storage. The stop and the resumption of an order are notices.
- **Cost:** More `notice` events.
- **Test:** `OutdatedOrderCases.notifiesOfAStopOnAnotherPageThroughAReload` failed without the fix, and passes with it.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
