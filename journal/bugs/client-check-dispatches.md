# client-check-dispatches: The fault check reports a dispatch of the client check (open)

The client check dispatches a close that must be refused as an overload. If the storm has meanwhile de-energized that island, the close overloads nothing, and is rightly dispatched.
The fault check knows only its own clients' decisions, so `LOGGED_TIMELY_EXECUTION` and `TRIP_RECORDS` fail.

That happened seven times in [the last independent check](../independent-check.md#with-loading-on-the-last-commit). In each, all three lines were open, the export has the dispatch, and the breaker started within 80 ms.

Excluding the added islands from the storm would end it. There is no test, because it needs both checkers beside a running cluster.
