# The successor's first seconds under load

**Problem.** At 4,200 stations [a takeover cost 1.3 to 3 s](separate-machines.md#after-the-concurrent-checks), although the election took about 50 ms. Nobody had traced it.

**Questions for separate machines.** On one machine with 32 cores, the large restoration saturates the host, so a successor competes with the load generator and the field.

1. With 8 cores for each replica, where do the requests of a successor's first seconds wait, and what do its threads run?
2. What do the fixes gain there, and what does a failure cost at three sites?

The smallest cluster for the first has eight hosts of 8 cores: three replicas, two gateways, two for the field, and one for the load.
