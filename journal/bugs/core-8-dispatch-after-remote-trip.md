# core-8: A dispatch energized a line that had tripped after the permit

**Found by** the model-run test of the decision core.

**Symptom.** A permit to parallel a live line was dispatched 5 s after the line had tripped, without `SECTION_CHANGED`.

**Cause.** The dispatch compared only the versions of the sections that were affected at the issue. The close recolored nothing then.

**Fix.** `SafetyChecker.findChangedSection` also computes the affected sections on the current state, and compares their versions with
the permit's. An opening that meets an issued permit of its own device uses the same method.

**Cost.** One more local coloring for each dispatch of an issued permit; its time was not measured. Verdicts change (evaluator 4), formats do not.

**Test.** `IssuedPermitTest.refusesADispatchThatWouldEnergizeALineThatTrippedAfterThePermit`.

**Rerun.** `dispatch_after_remote_trip.py` and its control held.
