# field-101, field-100: A reply that the RTU repeated after STARTDT counted for the first poll

**Found by** the model-run test of the field path.

**Symptom.** The RTU repeated every ASDU that the previous connection had left unacknowledged. On a slow line, an old reply made the station fresh, and a
close onto an earth was dispatched (field-101). On a fast one, each connection ended at the second reply, which it left unacknowledged for the next (field-100).

**Cause.** The first poll was sent at the confirmation of STARTDT, and replies have no request id.

**Fix.** `StartBarrier` delays it until a TESTFR is confirmed and the line has been idle for 50 ms ([or stays busy](field-110-old-reply-behind-backlog.md)). A response that fits no
request still ends the connection. It now also makes the readings unknown, and the next connection waits for 1 s.

**Rejected.** A timer alone is too short for one frame at 9.6 kbit/s, or too long for an opening during a takeover. The receive sequence number does not mark a
repeated frame, which can acknowledge the poll.

**Not covered.** An RTU that is silent for over 50 ms, and confirms the TESTFR, before it starts to repeat. Its old reply counts until the real one arrives.
`Iec104RepeatedReplyTest.replyThatIsRepeatedAfterTheStartBarrierCountsAsFresh` shows that at 100 ms, as an expected failure of field-110.

**Cost.** The first poll of a connection is one round trip later, and at least 50 ms. With steady traffic it waits for 12 frames, and on a slow line for up to 2 s. An RTU must confirm TESTFR.

**Tests.** `Iec104RepeatedReplyTest` and `Iec104ExecutionTest.recoversAtAStationThatRepeatsItsUnacknowledgedReplies` failed without the fix. The simulator has `REPEATED_REPLIES`.

**Rerun.** `repeated_reply_is_fresh.py` and `repeated_reply_prevents_reconnection.py` held on a real cluster.
