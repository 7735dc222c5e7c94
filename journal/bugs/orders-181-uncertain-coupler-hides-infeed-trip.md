# orders-181: An order continued after an infeed trip if a coupler of bad quality lay between

- **Found by:** A test of the fix of field-151.
- **Symptom:** An order had closed onto a dead tie line behind a coupler of bad quality. The infeed tripped, and the next step was dispatched.
- **Cause:** The searches for regions whose sources may all be dead started only at the terminals of the tripped breaker, and passed only
  certainly closed switches. The search that passes uncertain switches took the source of the tie line for a supply.
- **Fix:** The searches for regions without a source, and for regions whose sensors read only dead, also start at each uncertain switch of
  a region without a certain supply. That also covers a busbar behind such a switch, if the tie line is on the side of the breaker.
- **Cost:** The search of stale stations (known bug 17) also enters the regions with a source at their border, once each, up to the first
  live sensor. The time was not measured.
- **Test:** The three cases of `OrderCircuitTest.stopsAtAnInfeedTripBehindACouplerOfBadQuality` failed without the fix, and pass with it.
  `continuesAfterTheTripOfAFeederBesideACouplerOfBadQuality` passes with and without it.
- **Rerun:** On a real cluster, the order continued without the fix and stopped with it, in one run each.
- **A tie line behind the uncertain switch** still needed a dead sensor at the trip, until the second fix of [field-151](field-151-late-sensor-hides-infeed-trip.md).
  `stopsAtAnInfeedTripBehindACouplerOfBadQualityIfTheSensorReportsLate` was an expected failure, and passes.
- **Failed attempt:** Applying the limit of four sources behind uncertain switches too stopped that order. But its search for a separated
  source exceeded the limit of `TripSearchTest.visitsEachNodeAtMostTwiceForAllTripsOfAnEntry` (2,800 visits against 2,402).
