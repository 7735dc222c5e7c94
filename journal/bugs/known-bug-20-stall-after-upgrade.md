# Known bug 20: No answer for 5.1 s after an upgrade

**Found by** `scripts/upgrade-check 8ea9b08`, replicas first, on c9d2e1ab: 29 of 20,580 requests failed while I/O wait rose from 1 to 9%. See [the format level](../format-level.md).

**NOT REPRODUCED known bug 20:** the same check, replicas first, once from 2.0.0 and once from 3.1.0 ([figures](known-bug-21-upgrade-from-2.0.0.md)). No request failed, the longest gaps without an answer
took 107 and 65 ms, and tasks waited for I/O for under 1% of the time.

All replicas of that check share one disk, whose stall would stop a majority. That remains the suspected cause, and is unconfirmed. In a simulation, the stalled
disk of one of three replicas, leader or follower, delayed no answer. With two, no answer can be durable.

**Fix.** Log lines were written synchronously, so a stalled disk behind standard error also stopped any event loop that logged. That could explain why the
gateways' polls timed out, which a stall of the replicated log does not. It was not shown on a real cluster. Lines now pass through a bounded queue to one thread.
A process waits up to 2 s for that queue before it exits or halts. Logback's `AsyncAppender` was rejected: it drops silently, and flushes only by stopping.

**Test.** `LogOutputTest` stalls standard error, overflows the queue, and expects the count of dropped lines.
