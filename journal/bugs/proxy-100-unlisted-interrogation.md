# proxy-100: The reply to an interrogation of an unlisted common address completed a later poll

**Found by** the model-run test of the field path.

**Symptom.** The RTU took address 255 as global, and answered with its own. With a lag of 3 s, the station was fresh on old data, and a close onto an earth
was dispatched. Without a lag, the reply ended the connection.

**Cause.** Only 65,535 was tracked as a request that a polled address can answer.

**Fix.** `AmbiguousRequests` counts each reply for the oldest request that it can answer. That ends when the unlisted address responds, or a surplus
reply arrives, which the SCADA gets. If neither happens, polls pause for twice the greatest delay that the last reply can have had, and at least 500 ms.

**Rejected.** Only a reconnection proves that a request was ignored. It would disconnect the SCADA at each interrogation of a dead address behind a concentrator.

**Not covered.** Such an RTU whose delay more than doubles just during that pause. `UnlistedInterrogationTest.replyThatOutlastsThePauseCountsForALaterPoll`
shows that as an expected failure, with a delay that grows from 0.7 s to 3 s.

**Cost.** One more poll for each ignored interrogation. On a slow link the pause makes the station briefly stale; that was calculated, not measured.

**Tests.** `UnlistedInterrogationTest`: 6 of its 7 cases failed without the fix. The other checks that an RTU which ignores the requests stays fresh.

**Rerun.** `unlisted_interrogation_makes_old_reply_fresh.py` held on a real cluster, with and without a lag.
