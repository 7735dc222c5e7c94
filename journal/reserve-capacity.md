# Reserve capacity of a replica with 8 cores

**Problem.** On [separate hosts](separate-machines.md#after-the-cheaper-checks), six leader faults failed 1.0 to 2.7% of the large restoration's requests, and bursts with a model update and consoles 22%.
One machine with 32 cores does not reproduce the first, and is saturated by the second.

**Questions for separate machines.** The smallest cluster has eight hosts of 8 cores: three replicas, two gateways, two for the field, and one for the load.

1. What do a first-time leader's threads run in its first seconds, and which code is deoptimized?
2. What do operators' requests wait for beside bursts, a model update and consoles, on the replicas and on the load generator's host?
3. What do compiled code without speculation, an idle-class compiler, later marking and smaller gateway batches gain there? A shared machine counts the deoptimizations, but is too busy to time them.
4. The field's hosts lost up to half of their time in those runs, which hid the answer. What is it with the field and the gateways on one host, and which collector settings suit a model update? That takes five hosts; two such groups run the variants in opposite order.
