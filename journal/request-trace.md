# The request trace

**Problem.** Version 4.0.0 had two timers, for one attempt on the state thread and for a commit. They could not say why one request was slow. Earlier
breakdowns came from patches and from scripts that read `/proc` on each host.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How does a mark find its trace? | A field in each queued record and a parameter in each call, which every redesign of the sequencer would have to carry. The `requestId`, which a client's second copy shares. | A concurrent map by the identity of the `Request` object. The `Submission` would not do, because the decider creates a new one for the receipt. |
| How does the benchmark get it? | Histograms alone cannot explain single requests. A `Server-Timing` header would lack the leader's phases of a forwarded request, unless peers exchanged them. | A ring buffer on each replica, polled each second and joined by `requestId`. Only durations are compared. |
| Where does replication end? | At the commit's callback, which would count a stalled state thread as replication. | When consensus submits the task to the state thread. |
| Collector pauses | The collectors' counters at both ends of a trace, which miss a pause that delays reading the header. | Pauses are spans on the replica's clock, and are compared with the client's whole interval. |

None of the rejected options was built.

## Cost

Thread CPU time on a busy machine, in a loop of 300,000 requests with nine marks each, and with the Prometheus registry:

| | Time | Allocation |
| --- | --- | --- |
| One mark | 53 ns | |
| One request: start, marks, timers and ring buffer | 1.8 to 2.2 µs | 592 bytes, the request included |
| One poll with 1,500 traces and 90 threads, on an HTTP worker | 8 to 12 ms | a reply of 590 kB |

A request takes 2,400 µs or more, so the trace adds under 0.1%. Polling takes 1% of a core at the large size, and only during a benchmark. The loop has warm caches and no contention.
We did not compare whole runs with and without the trace, because their spread is a thousand times that cost.

## Limits

- The phases cover answered requests. A request that was shed and then answered has its earlier attempts in `client`.
- The round trip between replicas is that of the clock probe, which passes both state threads. Even its minimum is above the network's.
- A killed leader loses up to a second of traces, unless the benchmark itself kills it. Requests through a SCADA proxy have none.
- Linux does not count a thread's wait for the disk by default. The report has the state thread's bytes of disk I/O instead.
- The benchmark has not run against separate hosts yet. It uses only the HTTP API for this.
