# Sequencer

## Problem

Decisions must be serial, and each must be synced on a majority before its reply. A commit took 2.6 ms on average at storm
load, so waiting for each would cap the service near 400 decisions/s.

All figures here come from a 32-core machine shared with other builds (load average 35 to 70). They show orders of magnitude.

## Options

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| What is logged | Outcomes | Requests, decided at apply time: simpler, but a rule change makes replicas diverge in a rolling upgrade |
| State behind uncommitted entries | A copy taken at takeover; the leader applies each entry twice | One state with an undo log: every mutation needs an inverse, and reads must hide uncommitted changes |
| Batching | Whatever one pass of the event loop decided, at most 32 requests or 1 ms | A timer: it adds its period to every answer on a quiet day |
| Old idempotency keys | A synchronous archive lookup behind two in-memory overlays | An asynchronous lookup: two more thread hand-offs, and a race with the archive writer |
| Model proposals | One entry, compiled in the background before it is decided | Chunks paced by commits: not needed at 420 stations (below); nor at 4,200 (consensus.md) |
| An exception while deciding | Rebuild the speculative state and fail the request | Halt: the request is forwarded again and stops every leader in turn |

A rejection (4xx) has no entry, so no commit proves that its leader still leads. A deposed leader would answer "no such permit"
for its successor's permit. Rejections therefore wait for a read barrier.

## Measurements

One storm run of 25 s (420 stations, 150,000 updates/s, 60 commands/s) included a model update and a SIGTERM of the leader:
requests p50 4.9 ms, p99 24 ms, max 64 ms; an empty entry p50 4.4 ms.

At 2,000 commands/s with 1,900 outstanding permits, the leader decided about 1,000/s and its state thread got 0.48 of a core.
Of that thread's 334 profile samples, 51% were in the rule check, 17% in encoding, 9% in decoding and 4% in applying entries
(both times). The archive lookup was under 3%. So the double apply and the synchronous lookup are not what limits capacity.
10,000 decisions/s was not reached.

## Warm-up

The first command through a follower after `up` (40 stations), alternately with and without `ReplicaWarmUp`:

| ms, three runs | Without | With |
| --- | --- | --- |
| First refusal | 329, 198, 261 | 31, 23, 30 |
| First permit | 108, 80, 181 | 33, 21, 43 |
| First dispatch | 35, 28, 72 | 22, 12, 20 |
| A command sent as the leader is killed | 201, 176, 213 | 164, 115, 171 |
| Time until `up` is ready, in s | 17, 15, 14 | 17, 22, 20 |

Only the minimum of 340 decisions ran in these trials, so the gain is probably class loading and codec introspection more than
compilation.

## A change of leader

An entry names its term and its predecessor's version, and applies only there. A deposed leader discards its speculative
state. A new leader applies the whole log first, and then resends every dispatched command that has no result. The other
replicas send it their unanswered requests at once, each with its `requestId` or one that the replica generated. They do
not wait for its log time, so these requests commit in the same round trip as the start of the term (`OperationReceiver`).
