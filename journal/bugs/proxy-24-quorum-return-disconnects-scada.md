# proxy-24: The return of the quorum disconnected the SCADA

**Found by** the model-run test of the field path.

**Symptom.** Gateways that had started without a quorum closed 4 of 4 SCADA connections when it returned.

**Cause.** Without a catalog the connection sends no poll, so it was reported as silent, and the new leader started the standby.

**Fix.** The silence timer does not run while the connection awaits a catalog.

**Test.** `OpeningDeliveryTest.returnOfTheQuorumKeepsAConnectionThatStartedWithoutACatalog`.

**Rerun.** `quorum_return_disconnects_scada.py` (0 of 4 closed) and its control held.
