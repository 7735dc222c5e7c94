# field-130: A full window of 8 frames passed for an idle line

- **Found by:** The model-run test of the fixes of the gateway.
- **Symptom:** At an RTU with k = 8 that keeps its send queue, an old reply counted as fresh, and a close onto an earth was dispatched.
- **Cause:** The start barrier expected an old reply only after 12 frames.
- **Fix:** It also expects one after w frames, the smallest window that works with the gateway.
- **Cost:** A station that sends w frames after STARTDT is fresh only after its second poll.
- **Test:** `Iec104RepeatedReplyTest.oldReplyBehindAFullSmallWindowCountsForNoPoll` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
