# field-7: The last common addresses of a shared connection were never polled

**Found by** the model-run test of the field path.

**Symptom.** With 30 stations behind one address and a delay of 0.4 s, six got no poll in 20 s, and were diagnosed as not answering.

**Cause.** Each free slot of the send window went to the first due poller in list order.

**Fix.** Pollers take slots in the order of their last poll. One that waits for the window says so, and names `k`.

**Test.** `Iec104AddressingTest.pollsEveryCommonAddressWhenTheSendWindowIsFull`.

**Rerun.** `shared_connection_starvation.py` (0 of 30 stale) and its control held.
