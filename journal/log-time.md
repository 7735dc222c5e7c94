# Log time across a change of leader

## Problem

A permit lasts 30 s and a reading 2 s, in real time. A new leader does not know how long ago the last entry was written.

## Options

| Option | Result |
| --- | --- |
| Continue from the last logged time | Unsafe. Planted in the simulation, it failed 19 of 40 seeds, for example with readings older than 2 s. |
| Use wall clocks | Not built: a clock step extends permits. |
| Always jump 31 s | Safe, but every failover expires all permits and makes every station unknown. Kept as the fallback. |
| Continue from an upper bound known from round trips | Chosen. In the scripted test, two failovers and a gateway kill expire no permit and no reading. |

## Details

- The [faster takeover](leader-takeover.md#the-clock-bound) changed when a leader publishes its time. Before that, followers probed the log time every 100 ms. The reply plus the time since the probe was sent is an upper bound. A leader publishes
  its time only after it has committed an entry.
- The bound exceeds the old clock by the probe's one-way delay, 2 ms of rounding and 0.1% of the sample's age.
- Using only the newest sample is wrong: a probe that waits 1.8 s in a paused leader gives a bound 1.8 s too high, and a failover
  then turns stations stale. The tightest sample of the last 500 ms is kept.
- Only a bound of the last logged term counts. A leader that commits and dies within one round trip therefore causes a jump.
- A leader that resumed from a pause just as its successor paused could win the election without ever having probed that
  successor. Under overlapping pauses of 60 to 900 ms, 10 of 489 elections jumped. A new leader without a bound now asks its
  peers, because an upper bound that is relayed in a round trip is still one. If no peer has one, the takeover is 100 ms later.
  Asking when the old leader is lost would avoid that wait, but the answer can queue behind the election's result.
- A forwarded request carries its deadline in log time. One that TCP held through a partition is dropped instead of dispatched
  long after its client gave up.
- The same bound gives the age of a follower's state, which drives readiness and the immediate 503. The time since the last
  commit would not do: a lagging follower applies old entries continuously.
