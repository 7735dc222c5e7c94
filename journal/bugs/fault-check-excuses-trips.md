# The fault check excused accidents after reported trips

**Found.** By the model-run test of the core: the check would have passed core-7 and history-1.

**Cause.** Any trip from 2 s before a dispatch made its device unknown to the check, and nothing read the recorded movements.

**Fix.** A trip excuses an accident only if it left the device in the harmful position, and the service had not recorded that
position before the dispatch. `TRIP_RECORDS` requires one movement at most for each permit, no more recorded openings than real
ones, and the right cause for each trip that lasted until a fresh link sample. Shorter trips are not required.

**Cost.** The record gains the pages of `/v1/movements`.

**Test.** `TripRecordCheckTest`.

**Rerun.** A run with 12 stations and two faults had 628 cases of `TRIP_RECORDS`, and no violation of it. A run with
`--restoration` timed out on an overloaded machine before the check.
