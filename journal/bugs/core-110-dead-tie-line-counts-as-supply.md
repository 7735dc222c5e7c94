# core-110, core-111: A dead tie line hid a tripped feeder, and an upstream trip

- **Found by:** The model-run test of the fixes of the core.
- **Symptom:** An order energized a withdrawn feeder whose busbar had a dead tie line. Another continued after its close onto a dead tie
  line had tripped the infeed.
- **Cause:** The fix of core-100 looked only for lines and transformers, and only before a close.
- **Fix:** Every circuit of a region whose sensors read only dead counts, and a trip beside such a region stops the orders that closed a
  switch in it.
- **Cost:** One more search for the trips of an entry, which ends at the first live sensor. A sensor that still reads live at the trip hides
  it.
- **Test:** `OrderCircuitTest.refusesToEnergizeATrippedFeederThroughABusbarWithADeadTieLine` and
  `stopsAfterACloseOntoADeadTieLineTripsTheInfeed` failed without the fix, and pass with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
