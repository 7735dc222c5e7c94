# A leader that is slow but never silent

**Problem.** [Keepalives](leader-takeover.md) find a leader that stops. One that is starved of CPU time, or whose links slow down gradually, keeps sending them. The first remedy was
a handover after 35 ms without progress of the state thread. It could not tell a slow host from a long decision, which the successor then repeated with colder code, so it
applied only after a minute of tenure. It also missed a thread that advances slowly.

| Signal | Verdict |
| --- | --- |
| Followers time the copies that they hold | Overload looks the same, and a follower cannot know how long it would take itself. |
| The delay of a probe task, compared between replicas | Followers have less work, so an overloaded leader always loses. |
| The run queue time of `/proc` | Linux only, and it misses a thread that waits for a disk or a lock. |
| **The thread's CPU time while a probe task waits** | Chosen. A thread that computes is as fast as any successor would be. |
| **Round trips in the heartbeats,** as each replica's time to a majority | Chosen for links. It needs no further message. |

The leader judges itself against the reports of its followers. If its consensus thread cannot do that, it misses keepalives too.

- Entries that queue on a link lengthen its round trips for any leader. The leader therefore runs its appends through a queue of the lowest supported rate, and ignores
  the round trips that overlap a backlog there. **So a gradual delay goes unnoticed while the log grows by more than that rate.** A sudden one is a gap in the keepalives.
- The transfer does not wait for the last commits. The request follows the entries on their connection, which saves a slow round trip.
- A shared host starves every leader. At most a minority of the voters may therefore have handed over within a minute.
- A thread that loops forever now takes 1 s to be replaced, as in 4.0.0. A host whose cores are merely slower is not replaced.

`SlowLeaderTest` has the cases, in simulated time: a starved leader is replaced in 30 to 42 ms.

## A leader that is mostly silent

A leader that ran for 3 ms in every 30 cost up to 384 ms on five real replicas at three sites, and two terms in five of six runs. The simulation had missed that for two reasons.
Its replicas had no earlier pauses, which raise the timeout above those 27 ms. And its requests take no time, so the slow leader still answered them all. The test now raises the timeout first, and
measures the time until a successor leads. Cells are the mean (worst) of 40 seeds, in simulated ms.

| | 3 replicas, one site | 3 replicas, 20 ms apart | 5 replicas, 20 ms apart |
| --- | --- | --- | --- |
| The backoff ends after 100 ms of missed keepalives | 144 (164) | 177 (212) | **not replaced in 3 s** with some seed |
| Gaps add up to the timeout plus 12 ms | 71 (92) | 103 (105) | the same |
| Followers also ignore such a leader's entries for up to 100 ms | 70 (76) | 101 (207) | 118 (126) |
| That state also lasts until the peer has made up for its gaps | 70 (76) | 98 (105) | 115 (128) |

Five replicas need 30 ms to become a candidate, and each resumption of the leader ended their campaign. A follower stops ignoring the leader once refused pre-votes leave it no majority.
Without that, one stalled link kept its follower behind for 50 ms more. Waiting until a majority had *confirmed* the loss cost a second term in 2 of 40 seeds.
