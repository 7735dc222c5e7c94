# models-2: The overlay removed a closed jumper or fuse

**Found by** the model-run test of models and imports.

**Symptom.** With a standing `remove` row, a line that a closed jumper energized could be earthed.

**Cause.** The guard tested the current role, and a closed link had already become a line.

**Fix.** The guard also covers closed fuses, jumpers and cuts, and closed switches that count as unconfirmed earthing switches. A confirmed earthing switch stays removable, for neutrals.

**Cost.** Such an import now fails.

**Test.** `LossyExportTest.rejectsRemovalOfClosedSwitchWithAnotherRole`.

**Rerun.** `overlay_removes_closed_jumper.py` and its control held.
