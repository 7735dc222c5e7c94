# new-29: Misleading output of the command line

- **Found by:** A model-run test of the operator's tools.

| Symptom | Fix | Test |
| --- | --- | --- |
| Without a quorum, a dead replica's "Connection refused" | The client keeps a replica's 503 over a later connection error | `ClientFailoverTest` |
| `submit` and `plan` rejected unique names | After a 404, `ElementNames` resolves the arguments and repeats the command. Resolving first would add a read, and its failures, to every emergency opening | `ClientCommandsTest` |
| An error after `head` | A failed write to a pipe ends with status 141 and no message. Other targets still [report it](api-16-unwritable-output.md) | `ClientCommandsTest` |
| Earthing a tie line advised opening breakers | A path to a source without a suitable switch gets its own remedy | `RemedyPlannerTest` |
| `plan clear` had no steps to join an island without a synchro-check relay | As a last resort, it disconnects that island's generators | `RemedyPlannerTest` |

The last two cases were rebuilt from a one-line description, so the original topologies may differ. `sensors`, `rules` and `points show` still take only ids.
