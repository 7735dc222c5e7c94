# models-5: The closed earthing switch of an idle generator became a confirmed disconnector

**Found by** the model-run test of models and imports.

**Symptom.** After the outage, the switch could be closed on the running generator.

**Cause.** Every node that a source reached counted as live in the export, and thus as no earth.

**Fix.** An island is live only with a connected source in service, and two closed load-breaking switches or one and a load. The source's flags alone do not suffice: an IIDM generator or a boundary has none. A live dead end whose switch is normally open stays unconfirmed too.

**Cost.** More `kind` questions for such exports; none for the French grid.

**Test.** `LossyExportTest.marksClosedDeadEnd*` and `marksLiveDeadEndThatIsNormallyOpen`.

**Rerun.** `closed_earth_beside_idle_source.py` and its control held.
