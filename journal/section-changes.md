# How many dispatches must get SECTION_CHANGED

In a restoration with 20% of the stations silent, 17-21% of the dispatches get `SECTION_CHANGED` (six runs). We expected that permits
record too many sections. They do not: `EvaluatorPropertyTest` requires exactly the oracle's affected sections. From reading the code,
a section changes version only with an effective reading, a tag, the model, or a snapshot that bridges a gap. The rules require each.

We classified 909 of these refusals, warm-ups included, by the first cause that applied:

| Cause | Share |
| --- | --- |
| The device's own position had turned unknown | 27% |
| A section at one of its terminals had changed | 49% |
| Only a section that changes color, or lies in the isolated zone, had changed | 25% |

So we removed none. The share follows from the load: its operators wait a median of 8 s before a dispatch, and many work at the same
busbars. A command with `dispatch` set has no such wait.
