# field-16: Adding or removing a station closed the connection of its neighbors

**Found by** the model-run test of the field path.

**Symptom.** Each of four model updates voided a permit at an unchanged station with the same address.

**Cause.** A connection's stations were fixed at its start, so both gateways closed it.

**Fix.** The station's objects and stream are added to or removed from the open connection. A poller without objects sends no poll of its
own. A station that returns continues its sequence numbers after a gap.

**Not covered.** Adding a station still reconnects while a SCADA's interrogation that replaced no poll is open, or under 8 s old. Its reply could count for the first poll.

**Test.** `Iec104AddressingTest.modelUpdateRemovesAndAddsAStationOnTheOpenConnection`.

**Rerun.** `model_update_closes_shared_connection.py` (0 of 4 voided) and its control held.
