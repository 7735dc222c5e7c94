# Where the console keeps work in progress

**Problem.** In 1.0.0 a permit or override lived in the page that requested it. A reload or a second selection lost it, and an
ended permit just left the list, whatever its result.

| Option | Result |
| --- | --- |
| Save the page's state in the browser | Not built. It is a second copy that can be outdated, and it misses work done with the CLI. |
| Ask the service for the device's permit and override | Chosen. It costs two filtered reads a second while a switch is selected. |
| Send every permit and decision event to every page | Not built. The traffic is the command rate times the number of consoles. |
| A `notice` event for the few that need attention, resumed by event id | Chosen. A notice that arises during a network cut arrives after it. |

Only the key of the last request with an unknown outcome stays in the browser. Keeping every such key was rejected: add a tag, lose
the reply, remove the tag and add it again, and the old reply would report a tag that does not exist.

A schedule's footer is recognized by its label. Skipping any invalid last row would also skip a mistyped last step.

**A wrong guess.** The double-click test failed, and the suppression of repeated clicks was suspected. The cause was a removed tag,
whose box had been above the buttons and moved them under the pointer. Tags and other users' permits are now below them.

## What awaits a user, and what has become untrue

**Problem.** Notices and refusals were copies of events, so they outlived their cause, and a user who was signed out missed them.

| Option | Result |
| --- | --- |
| Store notifications in the replicated state | Not built. Each needs a log entry, a bound and an end. |
| Derive an inbox from a copy of the state | Chosen. Only `handedOverBy` is new state. A console polls it only while it has items, or after a notice or reconnection. |
| Compare a refusal with a later preview by message | Not built. Messages contain ages. |
| Compare by code, mode, permit and named devices | Chosen. It costs one preview a second after a refusal, as before it. Codes that only a dispatch has are exempt. |

The focus moves to the container of a removed button, not to the next button: a second Enter would dispatch or cancel the permit.
A fitted station had labels of 4 to 9 px. It now opens at 11 px and shows only a part, so an outline marks the trips and tags out of view.
The polling cost of the inbox was not measured.
