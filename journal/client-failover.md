# Client failover

**Problem.** An answer is due within 250 ms even if the leader is paused, which closes no socket. So the client must try another
replica after 50 ms. Under overload every request is slower than that, and the same rule triples the load.

The client keeps one HTTP/2 connection to each replica, so that a retry needs no handshake and an abandoned attempt costs no
connection. Each response names the replica's role, and requests go to the leader.

## First version, which failed

Retries to a replica that still answered other requests came from a budget of 10%. Retries after 50 ms of complete silence were
free, and each attempt had its own timeout.

At 1,000 commands/s on a saturated machine, `bench` had a p50 of 10 s and mostly status 503, and the client logged hundreds of
connection errors when requests began to time out. The cause was not isolated, but the code had two defects that fit:

- A starved replica answers in bursts more than 50 ms apart, so it looked silent and retries bypassed the budget.
- Each timeout reset its stream. Vert.x closes a connection that gets many resets, which failed every other request on it, and
  those were retried at once.

## Second version

- One token bucket covers every retry of a request that was sent: a burst of 1,000, then 10% of the requests plus 200 a second.
  Silence only decides where new requests go.
- Attempts have no timeout. The call has a deadline, and a connection that is silent for 3 s is closed.

The gain of each change alone was not measured. With 256 empty log entries in flight, one client reached 4,800 requests/s in
its first 5 s, and then 14,700, 15,800 and 15,800, with a p99 under 40 ms and no failure (three replicas, plain HTTP, 32 cores at a
load average of 75).
