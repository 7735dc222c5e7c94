# Reserve capacity of a replica with 8 cores

**Problem.** On [separate hosts](separate-machines.md#after-the-cheaper-checks), six leader faults failed 1.0 to 2.7% of the large restoration's requests, and bursts with a model update and consoles 22%.
One machine with 32 cores does not reproduce the first, and is saturated by the second.

**Questions for separate machines.** The smallest cluster has eight hosts of 8 cores: three replicas, two gateways, two for the field, and one for the load.

1. What do a first-time leader's threads run in its first seconds, and which code is deoptimized?
2. What do operators' requests wait for beside bursts, a model update and consoles, on the replicas and on the load generator's host?
