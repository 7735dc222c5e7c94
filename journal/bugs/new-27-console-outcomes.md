# new-27: The console lost or outdated five statements

- **Found by:** A model-run test of 4.0.0.

| Symptom | Fix |
| --- | --- |
| A dispatch from the list of permits showed nothing once its dialog was closed without a reply | It uses the same flow as any command, which leaves a notice |
| An UNKNOWN notice stayed after the command had completed | The request's deadline settles it. After a reload of the tab, it still stays until it is dismissed |
| Resume was a dead end after a second trip | A rejection shows the current causes in the same dialog |
| A command in doubt blamed a silence that had ended | The note of its decision is in the past tense |
| "What stays dark" omitted stations without loads | The table is named for the loads that it lists |

- **Test:** `followsADispatchWithoutAReplyAfterItsDialogIsClosed` and `resumesOnlyForTheCausesInTheDialog` of `ConsoleTest` fail with the earlier scripts. The two texts have no test.
