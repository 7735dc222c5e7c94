# Events at the standby alone voided no permit

Found by the model-run test of the field. A permit was dispatched after a second trip and reclose at its busbar, which the RTU had sent only
to the standby.

**Cause.** A gateway ignores the other one's event for 15 s after a change of its own, and the leader discarded the standby's reports.

**Fix.** `StreamMerger` logs such a change, with its movements, once a poll of the followed gateway has passed it. Adopting every ignored
event in the gateway was not done: a lagging gateway would then void permits for changes that are already logged.

**Cost.** The section changes one poll after the event. Two trips within about 2 s, each at another gateway, are recorded as one.

**Tests.** `StreamMergerTest.recordsASecondTripThatOnlyTheStandbyReceives`. The script and its control hold: 0 of 8.
