# orders-180: The trip of one of two parallel circuits stopped orders

- **Found by:** A test of the fix of field-151, which caused it. No release has the bug.
- **Symptom:** Both breakers of a cable tripped in one entry, and a parallel cable kept everything supplied. In a grid with sources at no
  more than four nodes, every order that had closed a switch stopped.
- **Cause:** The search for the source that the trip had separated from a region passed the other tripped breaker, entered the region
  again, and found the region's own source.
- **Fix:** That search does not enter the region. Its nodes are kept if it finds no source, so that no other breaker repeats it.
- **Cost:** None is known. The time was not measured.
- **Test:** `OrderCircuitTest.continuesAfterBothEndsOfAParallelCircuitTripInOneEntry` failed without the fix, and passes with it.
  `stopsAfterAllEndsOfParallelCircuitsTripInOneEntry` passes with and without it.
- **Rerun:** On a real cluster, the order stopped without the fix and continued with it, in one run each.
