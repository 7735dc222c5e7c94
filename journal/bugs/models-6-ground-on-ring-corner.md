# models-6: A Ground on a ring corner removed the corner

**Found by** the model-run test of models and imports.

**Symptom.** Its three disconnectors became confirmed earthing switches, and its live line could be earthed.

**Cause.** `joinsOneBay` took a ring without a busbar for one bay.

**Fix.** That heuristic is gone. The disconnectors stay in series and unconfirmed, and the Ground is a direct earth, unless a declared earthing switch proves the node the earth.

**Cost.** Disconnectors that really share a Ground need `kind` rows by id.

**Test.** `LossyExportTest.keepsConductorAndEarthOfAmbiguousNode`.

**Rerun.** `ground_on_ring_corner.py` and its control held.
