# core-2: A hold was accepted while a dispatched opening removed its earth

**Found by** the model-run test of the decision core.

**Symptom.** While the opening traveled, or its station was silent, the hold got status 200. The held section then lost its earth.

**Cause.** `Kernel.findHoldViolator` judged a dispatched opening like a requested one, which passes every hold if a deciding reading is unknown.
A pending command without a permit took the same path, and its position is always unknown.

**Fix.** It now asks whether the command violates the hold in some world of the current readings, as it already did for disconnectors.
Retained readings would refuse less, but miss an earth that a crew closes while the station is silent.

**Cost.** An opening in doubt at a silent station prevents a hold on a section that may be connected to it, until it ends or is released.

**Tests.** In `HoldTest`: `rejectsAHoldWhileADispatchedOpeningWithAnUnknownPositionRemovesItsEarth` and
`rejectsAHoldWhileAPendingCommandWithoutAPermitMayRemoveItsEarth`. The oracle had the same mistake, and was corrected.

**Rerun.** `hold_during_opening.py`, with and without `--silent`, and both controls held.
