# field-110, field-111: The start barrier took k frames as proof, and waited for them

**Since 5.0.0,** field-111 is fixed: `StartBarrierOpeningTest.openingIsDispatchedWhileTheStartBarrierWaits` passes on [the owner path](../field-path.md). field-110 is open for a station without `mirrorsOriginator`.

**Found by** the model-run test of the fix of [field-101](field-101-repeated-reply-is-fresh.md). field-111 was a regression of that fix.

**Symptom.** An RTU kept its whole send queue across connections. An old reply behind 30 events made the station fresh, and a close onto an earth was
dispatched (field-110). With k = 200 and steady events, openings were `UNDELIVERABLE` for 7 s after a takeover (field-111).

**Cause.** On a line that never became idle, `StartBarrier` passed after k frames.

**Fix.** It passes after 12 frames whatever k is, on a slow line after 2 s, and takes that as no proof. The first reply then counts for no poll, and the next
for the first one, as for [proxy-100](proxy-100-unlisted-interrogation.md).

**Open.** An opening still waits for the barrier, because a stream carries no command before its first watermark. With steady events it is refused for a
fraction of a second, and at 10 to 22 frames a second on a link with a delay for about 2 s (calculated). Two old replies behind a backlog are not covered, nor is a
repetition that starts over 50 ms after STARTDT. Each case is an expected failure:

- field-110: `replyThatIsRepeatedAfterTheStartBarrierCountsAsFresh` and `onlyTheSecondOldReplyBehindABacklogCountsAsFresh` in `Iec104RepeatedReplyTest`.
- field-111: `StartBarrierOpeningTest`. At 15 events a second and a round trip of 200 ms, an opening is refused 0.5 s after STARTDT, and dispatched at 3 s.

Sending the opening during the wait was rejected by reading. A confirmation matches a command only by address and state, so a repeated one of the previous connection would count
as the opening's. The opening also needs the new stream's epoch and clock, which the leader learns only from its first watermark.

**Cost.** One more poll and a pause on such a connection. After a backlog of over 2 s, a slow station is stale for several seconds more (calculated).

**Tests.** `Iec104RepeatedReplyTest.oldReplyBehindABacklogCountsForNoPoll` failed without the fix. `continuousEventsDoNotPreventTheFirstPoll` now allows 7 s instead of 4 s
for that cost, at 12 frames a second and a delay of 0.4 s. No test bounds the wait at a large k.

**Rerun.** `queued_reply_is_fresh.py` held. In `steady_events_delay_takeover.py` the openings were dispatched after 0.16 s and 0.24 s, each after a refusal.
