# field-151: An order continued after its close onto a dead tie line had tripped the infeed

- **Found by:** The model-run test of the field side.
- **Symptom:** The order did not stop if the busbar's sensor reported 0 kV 300 ms after the trip, or if there was no sensor.
- **Cause:** The fix of core-111 took the source of a tie line for a supply unless the sensors already read dead at the trip.
- **Fix:** A region has no certain supply, whatever its sensors read, if the trip separates it from a possible source and leaves it
  sources at no more than four nodes. The trip of a feeder, or of one of two parallel infeeds, separates no source.
- **Cost:** The model does not tell a tie line from a generator. So in a grid or island with up to four other sources, the trip of a source
  stops every order that has closed a switch there, until `resume`. An entry with trips searches up to the fifth source, if an order has
  closed a switch. The time was not measured.
- **Test:** `OrderCircuitTest.stopsAtAnInfeedTripBesideTieLinesWithoutADeadReading` and `continuesUntilBothParallelInfeedsHaveTripped`
  failed without the fix, and pass with it.
- **Rerun:** On a real cluster, the order stopped with an early sensor, a late one and none, in one run.
- **Five or more dead sources** still needed a dead sensor at the trip. From format level 5, a sensor that turns dead repeats the search for the trips of the last 15 s
  beside it. `stopsAtAnInfeedTripBesideFiveTieLinesWhoseSensorReportsLate` was an expected failure, and passes.
- **What cannot be fixed:** Until a sensor reports, or without one, the readings equal those after the trip of one generator among many. Stopping
  on them would stop the orders of the whole grid at each such trip.
