# The replicated state machine

All times are medians of single runs of `io.interlock.benchmarks.state.StateMachineTimings` with the arguments
`420 1000 false` and `4200 10000 false` (stations, outstanding permits, rules disabled). The machine had 32 cores and a load
average of 20 to 40 from other work, so only ratios and orders of magnitude mean anything.

## Timers in their own entry

A decision must name the exact version that it read, but staleness and expiry depend on time. If timers fired only inside
the decision's entry, the leader would decide on a state that no version names. `Decider.advanceTime` therefore emits a tick
whenever a timer is due, and `DecisionVerifier` reports a decision at whose time one was still due. Permits, overrides and
proposals have ordered timer sets. Stations have one lower bound on the next staleness, and are scanned when it passes.

## A model is one opaque string in the log

A model update must delay no answer by 250 ms, and entries are encoded and decoded on the state thread.

| Form in the entry | 420 stations: size, encode and decode | 4,200 stations |
| --- | --- | --- |
| the `ModelDefinition` records | 3.0 MB, 111 ms | 32 MB, 759 ms |
| gzip in one string (chosen) | 0.7 MB, 9 ms | 7.5 MB, 68 ms |

Workers compile the model and a fingerprint of each point and section. Activation matches fingerprints: 19 ms (max 45) at 420
stations, and 169 ms (max 387) at 4,200. The leader pays that twice, for its speculative and its committed state, so an
activation at 4,200 stations did not fit in 250 ms.

The proposal now triggers more background work. The table has the CPU time of the state thread at 4,200 stations, in three fresh
JVMs for each version, alternating with the old one on a loaded machine. The first activation matters most, because a real
process sees few.

| Version | First activation | Next three |
| --- | --- | --- |
| match fingerprints at activation | 184 to 239 ms | 46 to 107 ms |
| a worker matches them and builds the new topology in its normal state | 72 to 93 ms | 11 to 35 ms |
| it also runs the remaining loops once on a copy, for the JIT (chosen) | 25 to 32 ms | 10 to 23 ms |

## Deadlines across a jump of log time

A deadline is extrapolated from the last watermark, so each jump of 31 s first made it 31 s later at a silent station. Capping
the extrapolation would make every opening at a long-silent station fail. A jump now counts as zero, which errs early. A gateway
that kept its link restates the watermark in the new term, and that replaces the estimate even if it is older: after an outage
longer than the jump, the old rule rejected it, and the deadline had already passed.

## Which epoch is the newer one

Epochs are compared for equality only, and a lagging gateway can deliver an old epoch's snapshot after the new one. Three
rules were considered, on paper:

- A list of replaced epochs misses an epoch that was never seen, and forbids returning to an IEC 104 stream.
- "Adopt it if its watermark is newer" fails because watermarks are lower bounds with different errors: the old epoch can have
  the newer one. A reading would revert after its permit had completed. `TelemetryTest` has this execution.
- Chosen: adopt it if its watermark is later than the log time at which the current epoch last delivered data. An epoch
  that has ended cannot have answered such a probe.

## Voided permits

A snapshot that bridges a gap changes every section version of its station. After one gateway reconnects, its snapshot can be
slightly ahead of the other gateway's reports, which would void the station's permits for nothing. So a gap is left to the
other gateway while that one is linked and the readings are at most 750 ms old.

`VoidingRateTest` (420 stations; 20 random changes and a repeated snapshot between each permit and its dispatch): 7 of 2,000
permits were voided, none of them without a change in the same or an adjacent station. It does not cover gateway failover.

## Holds

A hold must be rejected while a dispatched command could energize its section. The first version asked every dispatched
command: 79 ms with 10,000 outstanding permits. Searching outward from the section, up to certainly supplied nodes: 0.2 ms.

A close onto a held section that is live energizes nothing, and is permitted. If an opening then overtook it, it would. Such an
opening is refused with `PERMIT_CONFLICT`.

## Two identities for one person

Approval alone does not protect the two-user rules: whoever sees a new token can use it. Recording that administrator as the
token's custodian would stop any two operators with the same custodian from overriding together. The token is instead split
in two shares, one for each administrator.

## Schedules and plans

Sensors in a study follow a set of certainly supplied nodes, updated after each step. The first version flooded through the
switch that it had just closed, and so visited the whole island: 89 to 122 ms for 200 steps at 420 stations, 81% of it in that
flood. Excluding the switch gave 11 to 23 ms (69 to 168 ms at 4,200 stations, from about 800).

Plans are heuristics, but each step is added only if the checker permits it. `PlannerTest` runs them against an independent
physical model: 192 of 200 lines, 57 of 60 transformers and 74 of 112 busbars have a plan, without an accident, and each
that was in service returns to its exact positions. A supply rule prevents all the others.

The French grid showed three mistakes that the generated grid hid. Restoration opened the breakers at all ends when one
disconnector needed unloading; it connected ends that are normally open; and it did not close a normally open coupler before a
transfer back. Of 300 random elements of each kind, isolation had a plan for 100 lines, 218 transformers and 89 busbars.
Restoration after it failed for 1 of each, down from 7, 6 and 3. The most common obstacle for lines (106) is that the model has
no disconnector between the line and a source.
