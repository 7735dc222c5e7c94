# The field path

**Problem.** Two gateways interpret one unnumbered source, keep acknowledged events in memory, and reconcile them by timers.
Each fix in that design has brought a new corner case. It is to be replaced by one fenced owner for each outstation, with a write-ahead log.
