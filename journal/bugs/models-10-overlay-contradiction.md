# models-10: Contradicting overlay rows for one terminal were accepted

**Found by** the model-run test of models and imports.

**Symptom.** Rows with yes and no for one terminal added the device.

**Cause.** Rows were compared by the texts of `terminal` and `new_id`.

**Fix.** `OverlayApplier` compares them by the resolved terminal. Equivalent rows add one device.

**Cost.** Yes for all terminals with no for one is an error too; the no had been ignored.

**Test.** `OverlayTest.rejectsInvalidRows` and `addsOneDeviceForEquivalentRows`.

**Rerun.** `overlay_contradiction_accepted.py` and its control held.
