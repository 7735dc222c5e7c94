# new-28: History's CSV, the journal's filters and a schedule's errors

- **Found by:** A model-run test of 4.0.0.

| Symptom | Fix | Test |
| --- | --- | --- |
| History's CSV ignored the user's time zone and delimiter | `/v1/decision-export` takes the journal's two parameters. Without them its format is unchanged | `ArchiveTest` |
| The journal had no filter for trips | The event `tripped` is only a filter, so records keep the event OPENED. It includes a trip that the rate limit folded into its reclose | `JournalTest` |
| A schedule reported one error at a time | Up to 20 invalid rows, or else unknown devices | `ScheduleFilesTest`, `ScheduleCheckerTest` |
| A row with only a note was rejected | Its note joins the next step. Text in any other column is still an error, since it may be a mistyped step | `ScheduleFilesTest` |
