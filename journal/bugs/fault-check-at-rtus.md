# fault-check-at-rtus: Three rows of the fault check can fail at RTUs (open)

[The 200-fault run](../fault-harness.md#checks-with-both-protocols) lists the cases. They have no test, because it is not settled for each whether the check or the service is wrong.
