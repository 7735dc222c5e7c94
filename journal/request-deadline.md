# A deadline for each request

**Problem.** Without a quorum, the console gave up on "Open now" after 10 s. The breaker opened 39 s after the click, when the replicas resumed. A replica's own timeout
starts when it reads a request, and none can tell how long a request was on its way. So the client must say when it stops waiting.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which clock? | The wall clock, which nobody trusts here | Log time. Each response states the committed one, and the client adds its own monotonic time since. That is a lower bound, so a deadline can only be early |
| Where? | A field of the request: it would be part of the idempotent body, and of the log's schema | A header. The router passes the earlier of it and its own deadline to the leader, in a field that 4.0.0 already has |
| Who says "never executed"? | The leader, with a logged rejection: a new entry type, and the key would be used up | Any replica whose committed log time is past the deadline, and which has no receipt. It needs no round trip |
| Log time jumps by 31 s during a call | Failing the call | The client repeats it with a new deadline for the same instant on its own clock |
| All replicas stop for an hour, but log time jumps only 31 s | | A client extrapolates at most 30 s beyond the newest time that it has seen |
| A restore sets log time back | | The time names its incarnation. Another one gives 503, because the lost entries may hold the decision |

The leader checks the deadline again after it has fixed the entry's time, because a pause can fall between the first check and that. A refusal that a worker
decides in parallel can still be logged just after its deadline; it has no effect on the field.

**Cost.** A client's first logged call waits for one response of the readiness endpoint. An explicit repetition with the same key is a new call with a new deadline, as
it was documented for 4.0.0. Only the console also repeats a request with its old deadline, to learn the outcome without causing one.

No alternative was built.

**What the second reading found.** The server's argument held, but the first version had three faults in what clients conclude:

- The console settled with the last attempt's deadline. Deadlines can fall between attempts, so a 410 for that one did not cover an earlier attempt. It now uses the latest of all.
- Clients kept the highest incarnation, so one replica with foreign data would have failed every request. A replica without a quorum now states no time.
- A replica of 4.0.0 forwards a request without its deadline. Below format level 5, the answer is therefore 503 and never 410.
