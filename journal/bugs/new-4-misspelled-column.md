# new-4: A misspelled optional column was ignored

- **Found by:** A model-run test of deployment.
- **Symptom:** With the header `comand_type`, an inverted command became a plain one. Schedules lost `synchronize`, and overlays `terminal`, in the same way.
- **Cause:** `CsvTable` knew only the required columns.
- **Fix:** Each reader declares its `CsvColumns`. An unknown column is an error if it is one edit from a known name (two from 10 characters).
  If the known column is absent, so is an abbreviation of it, or a name that has all its words. `point-list validate` lists the other ignored columns.
- **Rejected:** Refusing every unknown column, because signal lists and schedules carry their own. Two edits for short names, because `section` then resembles `action` and `station`.
- **Cost:** A real column such as `node` in a schedule must be renamed, or start with `#`.
- **Test:** `rejectsAColumnThatResemblesAKnownOne` in `PointListTest`, `ScheduleFilesTest` and `OverlayTest`; all 23 cases failed before.
