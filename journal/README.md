# Journal

One file for each design decision, with the options that were tried, and one for each bug in [`bugs/`](bugs). [Where the time goes](time-breakdown.md) has the current table.

## Rules and proofs

- [Three-valued coloring: what others do, and what we do](three-valued-coloring.md)
- [Exact verdicts without enumerating worlds](exactness.md)
- [Permits that carry a proof](proofs.md)
- [Local proofs](local-proofs.md)
- [Finding the permits that a command conflicts with](conflicts.md)
- [Checking the table of conflicts physically](physical-histories.md)
- [Openings at silent stations](retained-readings.md)
- [How many dispatches must get SECTION_CHANGED](section-changes.md)
- [Anticipating a reclose](reclosing.md)
- [Grid-following sources](grid-following.md)
- [Closes onto a withdrawn circuit](withdrawn-circuits.md)
- [Loading](loading.md)
- [The loading rule](loading-rule.md)
- [Two tiers](two-tiers.md)
- [Refusal texts](refusal-texts.md)

## The cost of a check

- [Connectivity under 150,000 changes a second](connectivity.md)
- [Searches on contracted stations](contracted-searches.md)
- [The cost of a step](step-cost.md)
- [The cost of a decision around its proofs](decision-overhead.md)
- [The cost of a check in a real cluster](cluster-checks.md)
- [Silent areas, idle disconnectors and retained readings](silent-areas.md)
- [The tail at Rudmere's size, and a warm-up of the evaluator](decision-warm-up.md)

## State and ordering

- [The replicated state machine](state-machine.md)
- [One writer and immutable versions](state-versions.md)
- [Sequencer](sequencer.md)
- [A state thread that only orders and decides](state-thread.md)
- [Concurrent checks](concurrent-checks.md)
- [Refusing commands in parallel](parallel-refusals.md)
- [Overload](overload.md)
- [A deadline for each request](request-deadline.md)
- [One set of records for the API, the log and the wire](record-encoding.md)
- [Format level](format-level.md)
- [Large models in the archive](model-chunks.md)

## Replication

- [Consensus: MicroRaft as a passive state machine](consensus.md)
- [Log storage](log-storage.md)
- [Log time across a change of leader](log-time.md)
- [Failure detection and elections](failure-detection.md)
- [A leader takeover that waits only for round trips](leader-takeover.md)
- [A leader that is slow but never silent](slow-leader.md)
- [The successor's first seconds under load](takeover-under-load.md)
- [Restarts and takeovers in a storm](restart-under-load.md)
- [Client failover](client-failover.md)
- [Recovery from bad disks](recovery.md)
- [Cluster identity and forced recovery](cluster-identity.md)
- [Failures during a change of members](membership-changes.md)
- [Demoting absent voters](voter-demotion.md)
- [The log-only voter](log-only-voter.md)

## Stations and gateways

- [Freshness of readings](freshness.md)
- [The field path](field-path.md)
- [Events that must outlive a gateway](unconfirmed-events.md)
- [Batching in the gateway](gateway-batching.md)
- [The cost of a frame in the gateway](gateway-transport.md)
- [IEC 60870-5-104](iec104.md)
- [Real IEC 104 outstations](real-outstations.md)
- [The SCADA proxy and the single active connection](scada-proxy.md)
- [DNP3](dnp3.md)
- [The DNP3 proxy and the simulated DNP3 RTU](dnp3-proxy.md)

## Control room

- [Plans, and the first use of a view](plans.md)
- [Supply plans](supply-plans.md)
- [Supply plans within capacities and ratings](planning-limits.md)
- [Switching orders](switching-orders.md)
- [Alarms, movements and shadow observations](supervision.md)
- [Alarm life cycle](alarm-life-cycle.md)
- [Local reads](local-reads.md)
- [Limits on readers](read-limits.md)
- [Reads without a quorum](last-known-state.md)
- [Event stream and console freshness](event-stream.md)
- [Where the console keeps work in progress](console-state.md)
- [Single-line diagram layout](diagram-layout.md)
- [The network diagram](network-diagram.md)

## Models, history and deployment

- [Model import](model-import.md)
- [Archive, history and backup](archive.md)
- [Replay of past states](replay.md)
- [Ordinary deployment faults](deployment-faults.md)
- [Start-up and the first command](cold-start.md)
- [Recovery after a restart of all replicas](aot-cache.md)
- [Collector and compiler settings](jvm-options.md)
- [Thread priorities](thread-priorities.md)

## Measurements

- [Where the time goes](time-breakdown.md)
- [Baseline](baseline.md)
- [Figures of earlier builds](earlier-figures.md)
- [The request trace](request-trace.md)
- [A benchmark that looks like a storm](restoration-storm.md)
- [Latency of the proof kernel in a cluster](storm-latency.md)
- [Capacity: handing over checked proofs](capacity.md)
- [Where a cluster's time goes](cluster-capacity.md)
- [The CPU time of a replica](replica-cpu-time.md)
- [Reserve capacity of a replica with 8 cores](reserve-capacity.md)
- [Tenfold routine load](tenfold-routine.md)
- [The latency tail at tenfold load](tenfold-tail.md)
- [The tenfold restoration on separate machines](tenfold-restoration.md)
- [Tests on separate machines](separate-machines.md)
- [Late answers in the fault check](answer-time.md)

## Tests and checks

- [Deterministic simulation](deterministic-simulation.md)
- [Field simulator and workload](field-simulator.md)
- [Fault harness](fault-harness.md)
- [Mutation testing of the kernel](mutation.md)
- [Intermittent test failures](test-reliability.md)
- [Checks of version 4.0.0](checks-of-4.0.0.md)
- [Checks of version 5.0.0](checks-of-5.0.0.md)
- [The independent check of 5.0.0](independent-check.md)
- [Earlier bugs, old data and the manual, before 5.0.0](release-checks.md)
- [Leads that were not shown](open-leads.md)
