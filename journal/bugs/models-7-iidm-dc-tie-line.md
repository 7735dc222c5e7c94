# models-7: An IIDM tie line with `isHvdc` became an AC line

**Found by** the model-run test of models and imports.

**Symptom.** A close between two networks that only this link joins was dispatched, out of phase.

**Cause.** `IidmReader` mapped every tie line to a line.

**Fix.** Each half is a source if the tie line or either half has `isHvdc`, as a property or in an extension.

**Cost.** None.

**Test.** `ConvertedIidmTest.separatesDcTieLine`.

**Rerun.** `iidm_dc_tie_line.py` and its control held.
