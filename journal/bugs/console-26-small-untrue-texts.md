# console-26: Small untrue texts

The model-run test of the console found them. They have no script. Each listed test failed without its fix, and passes with it.

| Symptom | Cause and fix | Test |
| --- | --- | --- |
| An active TRIP alarm named only the breaker that had returned | The message is that of the latest occurrence. The console first names the points that are still active. | `DisplayedTextCases` |
| An order showed "0 of 6" with one step done out of turn | `completedStepCount` ends at the first pending step. The order's page counts the completions. The list has no steps, so its column says "in sequence". | `DisplayedTextCases` |
| A withdrawn proposal read REJECTED | The console and the journal say WITHDRAWN if its proposer ended it. The state in the API is unchanged. | `DisplayedTextCases`, `JournalTest` |
| The panel previewed a refusal that the user's own command caused | It shows no preview while a command awaits its reply. | `DisplayedTextCases` |
| The advice for an earthing switch said "Cannot apply a portable earth" | The planner tests an isolation with a portable earth. That refusal now says "Cannot earth". | `RemedyPlannerTest` |
| The export of decisions lacked the basis and the permit's detail | Both are appended as columns. | `ArchiveTest` |
| To omitted the rows of its second | A time with seconds means the end of that second. | `DisplayedTextCases` |
| The header ran off a screen of 1024 px | It wraps below 1260 px. | `DisplayedTextCases` |
| "Step 2 needs an override" outlived the step | The note ends with its step. | `DisplayedTextCases` |
| "Already in position" had an empty box of advice | The box is omitted. | `DisplayedTextCases` |
| The removal dialogs of two windings had one text | They name the winding. | `DisplayedTextCases` |
| The header's tooltip kept a lost station | Each heartbeat renews it. | `DisplayedTextCases` |
