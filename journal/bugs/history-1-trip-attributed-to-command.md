# history-1 = orders-1, orders-2: trips and auto-recloses were attributed to commands

**Found.** By the model-run recorded check and test of orders. A trip raised no alarm and an order reclosed it; an auto-reclose
lifted an order's stop.

**Cause.** `MovementTracker` gave each movement to any dispatched permit with that action, after the whole entry.

**Fix.** `MovementAttributor` decides in sequence order, once for each command. A breaker's opening needs an acceptance while it
read closed, and a report within the operating window. Over IEC 104 the gateway states this in `explainsMovement`, because it also
acknowledges aborted handshakes, and some stations confirm nothing.

**Cost.** Format level 4. A commanded opening counts as a trip after a failed handshake, a gap that hides its acceptance, or a
report after the window.

**Test.** `MovementAttributionTest`, `Iec104PendingCommandTest`.

**Rerun.** All six cases of history-1, orders-1 and orders-2 held.
