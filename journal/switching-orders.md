# Switching orders

A running schedule lived in one browser page or CLI process, so a reload or a change of shift lost it.

| Question | Options | Choice |
| --- | --- | --- |
| Who sends the steps | The service, or the operator's client | The client. A service that continues by itself would switch with nobody watching |
| What makes a step done | Its own permit completing, or the device's position | The position, which also counts a step done elsewhere. Only after the start: a restoration order written before the outage would otherwise complete at once |
| When progress is computed | On each reading through an index, or by polling | Every 100 ms of log time, so that readings cost nothing more |
| What an event carries | All steps, or counters | Counters, with steps only in the first and last. All steps would archive 4 million for an order of 2,000 |

Polling alone missed a step that the next one undoes within 100 ms (close, then open), so a command that names an order also
updates its progress first. `orders run` never repeats a step, because that would reclose a breaker that tripped before the poll.
