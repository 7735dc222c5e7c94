# delivery-1: An opening at a silent station was lost when the station returned

**Since 5.0.0,** a grant closes the owner's connection, so it waits while a permit is DISPATCHED. The test is `GatewayChangeTest.completesAnOpeningThatWasDispatchedAtASilentStation`. The rest describes the path of 4.0.0.

**Found by** one failure of the demo's fifth scene in `DemoAndBenchTest`, and then by a model-run reproduction.

**Symptom.** Proxied IEC 104 stations were silent for 3 s, got an opening, and reported again at once. On a real cluster, 13 of 30 openings
stayed IN_DOUBT, and 4 of those breakers stayed closed.

**Cause.** The silence had made the standby send STARTDT, and the opening was bound to the old connection. When the station returned, the
standby's confirmation could arrive first. The leader then closed the old connection between select and execute, or before the execute's
confirmation. Or it followed the new stream, and dropped the old one's result ([known bug 15](known-bug-15-gateway-change.md)).

**Fix.** While a permit of the outstation is DISPATCHED, the replaced connection stays open for up to 1 s after its successor's start.

**Cost.** Both gateways poll for that time, and the SCADA is moved that much later.

**Not covered.** An RTU that evicts the old connection at STARTDT never gets the opening. The decision notes that it may not arrive.

**Test.** `GatewayChangeTest.completesAnOpeningThatWasDispatchedDuringATakeover`.

**Rerun.** 30 of 30 openings were COMPLETED.
