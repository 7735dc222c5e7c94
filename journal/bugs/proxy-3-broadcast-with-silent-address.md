# proxy-3: A broadcast interrogation beside a silent common address caused endless takeovers

**Found by** the model-run test of the proxy.

**Symptom.** The SCADA was disconnected every 2.1 s, and got no data.

**Cause.** The broadcast waited for the silent address's poll, and all other polls waited for the broadcast. The connection then looked silent.

**Fix.** Other addresses are polled while the broadcast waits for an unanswered poll. That poll times out once it is 2 s old and a later one has been answered.

**Cost.** A reply to the poll after that ends the connection, as after any timeout.

**Test.** `OpeningDeliveryTest.broadcastIsAnsweredBesideASilentCommonAddress`.

**Rerun.** `broadcast_with_silent_address.py` (one connection in 45 s) and its control held.
