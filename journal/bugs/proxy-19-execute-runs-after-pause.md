# proxy-19: An execute ran late after a pause with a second stall

- **Found by:** The model-run test of the proxy.
- **Symptom:** After a gateway pause of 4.5 s and a further stall of 150 ms, breakers moved 4.6 s after their execute had arrived.
- **Cause:** `ArrivalClock` backdated frames for only 100 ms after it noticed a pause, even if the socket had not been read by then.
- **Fix:** The event loop polls its sockets between two ticks of the session's timer, so a frame arrived after the tick before the last. If
  that tick is 300 ms old or more, it is the arrival time.
- **Cost:** A command that is read just after a stall loses up to 100 ms more of its delivery window, and a stall of 100 to 300 ms can now
  count as a pause.
- **Test:** `ProxyRequestMatchingTest.executeExpiresDuringAPauseThatASecondStallFollows` failed without the fix and passes with it. Its
  first version, with only a switch command, also passed without the fix; the relayed command in it shows the bug.
- **Rerun:** The case and its control held on a real cluster, in one run each.
- **Later:** That test failed again when other changes altered its order of messages. The leader had no watermark from after the pause yet,
  so it dispatched the expired execute. Nothing was sent, but the SCADA got a positive confirmation and a negative termination. The gateway
  now gives an execute that has already expired a deadline that every watermark exceeds.
