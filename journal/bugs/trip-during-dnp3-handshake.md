# trip-during-dnp3-handshake: A trip during an opening's handshake counted as the command's movement (fixed)

- **Symptom:** The journal had the opening with the cause `PERMIT`, so the breaker did not count as tripped.
- **Cause:** DNP3 events arrive only when read. The gateway [reads them before the select](../dnp3.md#the-driver), and next after the operate. It attributed every opening in between to the command.
- **Fix:** The driver gives each event its earliest possible time (`EventTimeBound`). `MovementEvidence` withdraws its proof if that is over 50 ms, a breaker's opening time, before the operate was sent.
- **Price:** A busy station without time tags proves nothing on a slow link, so its commanded openings count as trips with a command in doubt.
- **Tests:** `Dnp3SimulationTest.tripDuringTheHandshakeOfAnOpeningIsUncommanded` and `attributesAnOpeningOverASlowLinkIfItProvablyFollowsTheOperate`.

| Option | Verdict |
| --- | --- |
| A read between select and operate | It cancels the selection. |
| Compare the event's time tag with the gateway's clock | It trusts the RTU's clock. |
| Only the class bits of the operate's response | Enough at a quiet station. A busy one always has them. |
| Read the RTU's time | One more round trip, and not every device supports it. |
| **Bound the clock's offset by earlier events:** each followed the last read that found the queue empty | Chosen. The busier the station, the tighter the bound. A step of the clock by less than a round trip goes unnoticed for up to 60 s. |
