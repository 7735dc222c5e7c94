# Journal

One file for each design decision, with the options that were tried, and one for each bug in [`bugs/`](bugs). [Where the time goes](time-breakdown.md) has the current table.

- [Alarm life cycle](alarm-life-cycle.md)
- [Late answers in the fault check](answer-time.md)
- [Recovery after a restart of all replicas](aot-cache.md)
- [Archive, history and backup](archive.md)
- [Baseline](baseline.md)
- [Capacity: handing over checked proofs](capacity.md)
- [Checks of version 4.0.0](checks-of-4.0.0.md)
- [Checks of version 5.0.0](checks-of-5.0.0.md)
- [The independent check of 5.0.0](independent-check.md)
- [Client failover](client-failover.md)
- [Where a cluster's time goes](cluster-capacity.md)
- [Concurrent checks](concurrent-checks.md)
- [The CPU time of a replica](replica-cpu-time.md)
- [Searches on contracted stations](contracted-searches.md)
- [The cost of a check in a real cluster](cluster-checks.md)
- [Cluster identity and forced recovery](cluster-identity.md)
- [Start-up and the first command](cold-start.md)
- [Finding the permits that a command conflicts with](conflicts.md)
- [Connectivity under 150,000 changes a second](connectivity.md)
- [Consensus: MicroRaft as a passive state machine](consensus.md)
- [Where the console keeps work in progress](console-state.md)
- [The cost of a decision around its proofs](decision-overhead.md)
- [The tail at Rudmere's size, and a warm-up of the evaluator](decision-warm-up.md)
- [Ordinary deployment faults](deployment-faults.md)
- [Deterministic simulation](deterministic-simulation.md)
- [Single-line diagram layout](diagram-layout.md)
- [Event stream and console freshness](event-stream.md)
- [Exact verdicts without enumerating worlds](exactness.md)
- [Failure detection and elections](failure-detection.md)
- [Fault harness](fault-harness.md)
- [The field path](field-path.md)
- [DNP3](dnp3.md)
- [Field simulator and workload](field-simulator.md)
- [Format level](format-level.md)
- [Freshness of readings](freshness.md)
- [Batching in the gateway](gateway-batching.md)
- [The cost of a frame in the gateway](gateway-transport.md)
- [IEC 60870-5-104](iec104.md)
- [Collector and compiler settings](jvm-options.md)
- [Thread priorities](thread-priorities.md)
- [A leader takeover that waits only for round trips](leader-takeover.md)
- [Local proofs](local-proofs.md)
- [Local reads](local-reads.md)
- [Log storage](log-storage.md)
- [Log time across a change of leader](log-time.md)
- [Failures during a change of members](membership-changes.md)
- [Demoting absent voters](voter-demotion.md)
- [The log-only voter](log-only-voter.md)
- [Reads without a quorum](last-known-state.md)
- [A leader that is slow but never silent](slow-leader.md)
- [The successor's first seconds under load](takeover-under-load.md)
- [Reserve capacity of a replica with 8 cores](reserve-capacity.md)
- [Model import](model-import.md)
- [Mutation testing of the kernel](mutation.md)
- [The network diagram](network-diagram.md)
- [Leads that were not shown](open-leads.md)
- [Overload](overload.md)
- [Refusing commands in parallel](parallel-refusals.md)
- [Checking the table of conflicts physically](physical-histories.md)
- [Plans, and the first use of a view](plans.md)
- [Permits that carry a proof](proofs.md)
- [Limits on readers](read-limits.md)
- [Real IEC 104 outstations](real-outstations.md)
- [Anticipating a reclose](reclosing.md)
- [Grid-following sources](grid-following.md)
- [One set of records for the API, the log and the wire](record-encoding.md)
- [Recovery from bad disks](recovery.md)
- [Refusal texts](refusal-texts.md)
- [Replay of past states](replay.md)
- [A deadline for each request](request-deadline.md)
- [The request trace](request-trace.md)
- [Restarts and takeovers in a storm](restart-under-load.md)
- [A benchmark that looks like a storm](restoration-storm.md)
- [Openings at silent stations](retained-readings.md)
- [The SCADA proxy and the single active connection](scada-proxy.md)
- [The DNP3 proxy and the simulated DNP3 RTU](dnp3-proxy.md)
- [How many dispatches must get SECTION_CHANGED](section-changes.md)
- [Tests on separate machines](separate-machines.md)
- [Sequencer](sequencer.md)
- [The replicated state machine](state-machine.md)
- [A state thread that only orders and decides](state-thread.md)
- [One writer and immutable versions](state-versions.md)
- [Large models in the archive](model-chunks.md)
- [The cost of a step](step-cost.md)
- [Latency of the proof kernel in a cluster](storm-latency.md)
- [Alarms, movements and shadow observations](supervision.md)
- [Supply plans](supply-plans.md)
- [Loading](loading.md)
- [Switching orders](switching-orders.md)
- [The tenfold restoration on separate machines](tenfold-restoration.md)
- [Tenfold routine load](tenfold-routine.md)
- [The latency tail at tenfold load](tenfold-tail.md)
- [Intermittent test failures](test-reliability.md)
- [Three-valued coloring: what others do, and what we do](three-valued-coloring.md)
- [Where the time goes](time-breakdown.md)
- [Two tiers](two-tiers.md)
- [Events that must outlive a gateway](unconfirmed-events.md)
- [Closes onto a withdrawn circuit](withdrawn-circuits.md)
