# Freshness of readings

**Problem.** A link that is 3 s behind keeps delivering, so its old readings look current. No wall clock can be trusted,
and the proof must survive a change of leader.

## What proves an age

These options were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| Arrival time | gives a link 3 s behind an age of 0 |
| A station timestamp | needs a bound on the station's clock error, and says when a point changed, not until when it held |
| One probe at a time | the age peaks at twice the lag, so 1.5 s behind is unknown a part of the time. IEC 104 has this limit |
| Pipelined probes, echoed behind the events | chosen: the age peaks at the lag plus one probe interval |

The send times stay in the gateway, so a station cannot claim a later one. The interval is 200 ms: a lag of 1,500 ms, one
interval, 25 ms of batching and a 250 ms failover add up to 1,975 ms. In `StationLinkFreshnessTest` the age stays below 1,750 ms
at that lag, and never falls below 3,000 ms at a lag of 3 s.

Forwarding only every third watermark of a healthy station would save log entries, but a sudden lag of 1.5 s would then
start from an age of up to 600 ms and make the station unknown. It was dropped for that reason.

Later changes use a part of this margin: [probe timing](gateway-transport.md#options) takes 14 ms, and
[the leader skips](gateway-batching.md#one-watermark-instead-of-two) the second gateway's watermarks.

## Converting to log time

The leader sends its log time one way, every 100 ms. No round trip is needed, because only a lower bound is: any delay
makes readings older. `LogClock` keeps the tightest sample of the term, less 0.1% for drift. Its property test adds delay,
drift and 31 s jumps.

The conversion happens when a batch is sent, and not when the probe is. So a new leader gets every station's watermark in
its own term right after its first heartbeat. Converting at the probe would leave a station that is 1.5 s behind without a
valid watermark for another 1.5 s. The price is an assumption: the gateway's monotonic clock does not stop.

## Gaps

Uncommitted batches are resent without their watermarks, ahead of any new one. The gateway keeps each station's image, so
it answers a snapshot request and applies new sensor thresholds without a round trip to the station.
