# trip-during-dnp3-handshake: A trip during an opening's handshake counts as the command's movement (open)

- **Symptom:** The journal has the opening with the cause `PERMIT`, so the breaker does not count as tripped.
- **Cause:** DNP3 events arrive only when read. The gateway [reads them before the select](../dnp3.md#the-driver), and next after the operate. It attributes an opening in between to the command.
- **Options, none built:** A read between select and operate cancels the selection. Comparing the event's time with the operate's would trust the RTU's clock.
- **Test:** `Dnp3SimulationTest.tripDuringTheHandshakeOfAnOpeningIsUncommanded` is expected to fail. Its breaker trips 50 ms before the operate arrives.
