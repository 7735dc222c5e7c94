# Switching orders

A running schedule lived in one browser page or CLI process, so a reload or a change of shift lost it.

| Question | Options | Choice |
| --- | --- | --- |
| Who sends the steps | The service, or the operator's client | The client. A service that continues by itself would switch with nobody watching |
| From when steps count | The creation, or the start | The start: a restoration order written before the outage would otherwise complete at once |
| What an event carries | All steps, or counters | Counters, with steps only in the first and last. All steps would archive 4 million for an order of 2,000 |

## Polling was wrong

Release 2.0.0 polled the position of each next step every 100 ms of log time, so that readings cost nothing more, and left the guards
to the clients. A close that tripped between two polls was never recorded, and the step was sent again. A step done out of turn was
invisible, so a reversal missed it. Each ended order scanned all others, and each copy of the state rebuilt the table.

Now each movement goes through an index by device to the orders that have a step on it, including the movements that the archive's
rate limit omits. Format level 2 keeps the poll (`OrderPoller`), because a 2.0.0 replica must derive the same events from the same log.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How a stop is shown | A state STOPPED, or a reason code: 2.0.0 clients fail on both | `stopReason` on an order IN_PROGRESS, and status 409 |
| What ends a stop | Only `resume`, which a 2.0.0 client lacks | Also the removal of the cause by a user. An auto-reclose is no user |
| A completed step that is undone | Making it pending again, which is the reclose onto a fault | It stays completed, with an interruption. Only a step done out of turn becomes pending |
| Guarding the dispatch | A check of the order in each dispatch | The stop cancels the permit, so the command path knows nothing of orders |
| Recognizing a reversal | A request field or the title, which a client can omit | Each switch remembers the approved order that last moved it. An order whose net effect only undoes one such order needs approval |
| Copying the table | Copy on write, which clones 20,000 orders after each copy | Persistent maps (PCollections) |
| Stored prerequisites past the limit | Keeping them: 9 million references make each completion and each list slow | The upgrade cancels the newest waiting orders past 100,000. None has started |

The steps that a cancellation "erased" were in the archive all along: the entry's event had them, and the lookup preferred the reply,
which does not. One change of `ArchiveEntry.listResources` recovers them, and the orders that completed in their start entry.

Not done: a close onto a fault can trip a breaker upstream that is not in the order. Relating that trip to the order needs a topology
search on the state thread, and stopping every order of the station would stop most orders in a storm.

## Checks

Release 2.0.0 applied 17,707 entries of 60 random level-2 histories of this code, with 7,764 order events. Every event had the same
bytes, and every final snapshot was equal.

Applying the entries once, on a shared machine:

| Stored at level 2 | Upgrade | Completion by one movement |
| --- | --- | --- |
| 10,000 started orders on one device | 93 ms | 111 ms |
| 9,000 orders that each wait for 1,000 | 66 ms | 34 ms |
| 411 notes of a million spaces | 79 ms | |

## A second reading

Scripted use of a running cluster and a reading of the code found two gaps.

- Any movement erased a withdrawal. After an auto-reclose and a second trip, `trips release --all` released a breaker that was withdrawn
  with "conductor down". Now only a commanded movement erases it. A breaker that was closed locally therefore needs one more release by name.
- The approver was checked only at a step's request, so its permit could be dispatched for 30 s after the approver was disabled. The
  dispatch is now rejected. Cancelling the permit instead would need a scan of all orders at each change of a user.
