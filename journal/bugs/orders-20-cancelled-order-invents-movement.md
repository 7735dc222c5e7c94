# orders-20: a cancelled order recorded a movement that never happened

**Found.** By the model-run test of orders. The order's reversal closed a breaker that another operator had opened.

**Cause.** Each COMPLETED permit counted as a movement, and a reversal undid each pending step with a permit, even a FAILED one.

**Fix.** The completion comes from the archived movement. A pending step is reversed only while its command can move the device,
or if it has.

**Cost.** One index search for each such step that is read.

**Test.** `PermitMovementTest` covers the search, and `OrderReversalTest` the failed step.

**Rerun.** Held: `moved` is false, and the reversal gets 409.
