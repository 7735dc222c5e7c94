# models-9: Two ignored columns with equal letters made a point list invalid

**Found by** the model-run test of models and imports.

**Symptom.** `Limit +` and `Limit -` gave `the header has the column "limit" twice`.

**Cause.** `CsvTable` checked every column.

**Fix.** A repeated name is an error only if it is required or read. This also holds for schedules and overlays.

**Cost.** None.

**Test.** `CsvTableTest.rejectsRepeatedColumnOnlyIfItIsRead`.

**Rerun.** `point_list_repeated_other_column.py` and its control held.
