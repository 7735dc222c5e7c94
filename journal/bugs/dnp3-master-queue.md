# dnp3-master-queue: Commands that queue in a DNP3 master are late after an outage (open)

[The fault checks](../fault-harness.md#checks-with-both-protocols) have the figures. It has no test of its own, because it depends on real commit times. `scripts/fault-check --dnp3-percent 33` shows it.
